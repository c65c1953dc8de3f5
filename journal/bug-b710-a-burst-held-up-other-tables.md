# B710: a burst of appends made a load of another table exit with 3

**Found by** an independent review by a model.

**How it showed.** With syncs of 100 ms and 50 appends to one table, a `load` with a stall timeout of 10 s got no reply in time.

**Cause.** A round of witnessing begins again when one of its versions is replaced, and every reply waits for a round. The appends committed faster than a round ends. Turns alone did not help: two of four loads still failed.

**Fix.** An edit commits only once the version that it builds on has its manifest, unless it has stood still for 5 s or a third of its stall timeout. It links and reads meanwhile.

**Test.** The case `a_burst_of_appends_to_one_table_does_not_fail_a_load_of_another`.

**Cost.** One table takes one commit for each round. Locally, with those slow syncs and a busy machine, the 50 appends took 103 s in place of 28 s, and each of 26 loads took at most 4.1 s.
