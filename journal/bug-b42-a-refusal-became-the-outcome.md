# B42: a refused repeat was recorded as its job's failure

**Found by** a model that recorded clients' requests. After `recover`, a repeat with a changed input was rightly refused. `job` then said "failed" and "nothing was published" of a job that was in its table.

**Cause.** The cluster had forgotten the id, so it started a job, and logged the table's refusal as the outcome. That also bound the id to the wrong arguments, so the right command was refused too.

**Fix.** A run that its table refuses for its name *leaves the name open* (`Failure::leaves_name_open`). `job`, `jobs` and the page show it as unknown, and the next command with that id
takes its place and asks the table again. The refused command still exits with 2. A client that follows a job checks that a successor has its own arguments.

A new kind of outcome was considered. Reading the stored failure in this way needs no new command, and also corrects the records that 48ea14f5 has left.

**Cost.** Each such repeat lists its inputs and reads the table again.

**Test.** `a_refused_repeat_is_not_recorded_as_the_outcome_of_a_forgotten_job`, in `cli/tests/binary/earlier_runs.rs`.

Two models that tried to break the fix found forms that are open, and have no test. After `recover` and a changed input, a build from before the second half of this fix still said `failed`, which was not run again. And a job that failed a check stays `failed` after the same command, on a mended input, has committed with no cluster.
