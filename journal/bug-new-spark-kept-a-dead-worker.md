# An executor kept a worker whose supervisor had been killed

**Found by** a model that tested the Spark plugin, which saw it once after random kills. It repeated at the first try with a single executor.

**How it showed.** Reading a result failed the query with "cannot read .../keys/ca.crt".

**Cause.** When a supervisor is killed, its worker ends and its folder is removed. The executor went on giving tasks that worker's address and keys.

**Fix.** The next task that needs the worker starts a new one, unless the old one left because its executor is being decommissioned. The driver then knows that the old address is gone, so segments with no other copy are made again. It adds no request.
A task that is reading at the moment of the kill can still fail, and Spark then tries it again.

**Test.** `test_a_result_outlives_the_supervisor_of_its_worker` fails without the fix, and passed 30 times in a row with it.
