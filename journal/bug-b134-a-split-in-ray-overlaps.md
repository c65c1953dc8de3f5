# B134: the parts of a seeded split of a Ray dataset overlapped

**Found by** a model that tested the clients, in plain use. It is the twin of [B66](bug-b66-random-split-overlaps.md).

**How it showed.** `streaming_train_test_split(0.2, seed=N)` of 1,000,000 rows put 26,198 to 125,334 rows in both parts, and about as many in neither, in 7 of 7 splits.

**Cause.** Ray executes the dataset once for each part, and seeds each task's draws by the task's number. Each execution dealt the segments out afresh, by where its tasks happened to start.

| Option | Why it was taken or not |
|---|---|
| Give task n every n-th segment | It needs no actor, but not even the first execution would read locally. |
| Keep the assignment only under `preserve_order` | Ray seeds by the task's number with or without that setting, so samples would still differ. |
| **Keep the first assignment for the dataset's life** | Only this was built. It also removes the count of executions and its bound. |

**Fix.** A dataset has one assignment. Its number of tasks is fixed when it is opened, since Ray derives that from the cluster's CPUs, which an autoscaler changes between executions.

**Cost.** From the second execution on, a task reads locally only if Ray happens to start it beside its segments. This was not timed.

**Test.** `test_the_parts_of_a_seeded_split_have_every_row_once`. Without the fix it got 240,211 rows for 240,000, of which 208,548 were distinct.
