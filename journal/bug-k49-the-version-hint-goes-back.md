# K49: Iceberg's version hint can go back behind another program's commit

**Found by** a model that reviewed [the hint's protocol](bug-new-unknown-is-never-committed.md#what-is-still-open). It takes HDFS or a shared folder, and another program that commits during a join in spite of `--sole-writer`.
Nothing is lost. Spark and lazyjoin look past the hint, and the next commit or repeat mends it. Until then pyiceberg reads the version before.

## A trade-off in shared folders, and no known fix in HDFS

pyiceberg needs the hint, so after committing N some operation W of ours must put N there. Hold W after our last check, let the other program commit N+1 and write its hint, release W, and kill our process.
W must succeed if there is no other program. So to be safe it must depend on something that the program has changed. That is only its own new files, and the file at the hint's name.

| W | Depends on | Outcome |
|---|---|---|
| a rename over the hint, or an exchange | its source, which the program does not touch | the hint goes back |
| a deletion, and then a creation if absent | nothing, for the deletion | hold both, and the hint goes back |
| a write through a handle that was opened before the check | the file's identity | safe only if the program replaces the file. HDFS cannot overwrite in place. Elsewhere a reader or a power cut can meet half a write, in every commit and not only in this race |
| a rename whose source has the name of version N+1 | that name | the source would itself be taken for a commit |

Neither POSIX nor HDFS has an operation on one name with a condition on another, or on contents. A lock or a lease does not keep the program from deleting the hint.
The third way was not built: it would put ordinary joins at risk to spare one whose user has stated something false. A catalog has no hint.

The second half of `a_late_write_of_the_hint_hides_no_commit_in_a_store_that_cannot_replace_on_a_condition` in `cli/tests/binary/table_logs.rs` had been made to accept the fault. It is an expected failure again.

## Review

This entry first claimed that no writer can prevent the fault. A model that reviewed it found no proof of that. In a shared folder the third way is safe against a program that replaces the hint, as Hadoop's does, and we declined it, for what the model thought a fair reason.
For HDFS the table shows only that these four ways fail. And the expected failure runs against an object store that cannot replace on a condition, not against HDFS or a shared folder.
