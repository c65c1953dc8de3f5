# B40: a task appended twice after `recover`

**Found by** a model that recorded clients' requests. `nightly.1` failed and `nightly.2` committed to a Delta table. After a recovery, `job_id_for` gave `nightly.1` again, which appended again.

**Cause.** Only the catalog knew that the two ids were one task, and a job into a store has no manifest from which it could be recovered.

**Fix.** `job-id-for` logs its task (`catalog/src/tasks.rs`). For a try at such a task, the Delta and Iceberg adapters take the receipt of any other try as that of an earlier run.
So the try reports that commit, or is refused if its arguments or inputs differ. This also works for commits of 48ea14f5. A reader's key logs nothing, so an id that it asks for lacks this protection.

These were considered, and not built:

| Design | Why not |
|---|---|
| Treat all ids of the form `NAME.N` as tries | `part.1` and `part.2`, numbered by hand, are separate jobs. The second would be lost or refused. |
| Have workers record the ids of commits in stores | Ephemeral workers keep nothing, and earlier commits have no such record. |
| Remember the tasks only in the leader's memory | The leader may change between the question and the submission. |

**Cost.** One Raft entry for each `job-id-for`, up to 10,000 hashes in the catalog, and one more pass over a Delta log's transaction ids at each look for an earlier run of a try.

**Test.** `a_task_commits_once_though_the_catalog_has_lost_its_tries`, in `cli/tests/binary/earlier_runs.rs`.
