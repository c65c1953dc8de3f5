# B197: a task committed twice

**Found by** a model that tried to break the last fix for [B98](bug-b98-a-failed-job-commits-later.md).

**How it showed.** Try 1 of a task was cancelled while the workers were down and its command was paused. `job` called it `unknown`, but `job_id_for` handed out the id of try 2.
The coordinators then returned on earlier copies of their disks, and both tries committed, in 2 of 2 runs.

**Cause.** `next_name_for` took every logged failure for final. A new id tells of the failure just as `job` does, and that fix had overlooked it.

**Fix.** While the witnesses are away, the task keeps the id of the failed try, and a command with it exits with 3. If they are there, the next id is held back until they have recorded the failure, like the reply to a cancel.

Two options were rejected on paper. Always to return the old id would waste a retry that comes just as the workers return. Always to wait would leave `job_id_for` without an answer while they are down.

**Cost.** A retry that comes while the witnesses are down ends at once, where it used to wait for them for its stall timeout.

**Test.** `a_task_gets_no_new_job_id_until_the_failure_of_its_last_try_has_witnesses`, in `cli/tests/binary/unwitnessed_failures.rs`.
