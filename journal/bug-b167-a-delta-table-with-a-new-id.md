# B167: a join erased rows of its own input after the table had got a new id

**Found by** a model that tested clients and connectors. It attached a Delta table of 100 rows, and a `MERGE` of `deltalake` added 50 rows and a column. A join of the attached name into the table then exited with 0, and the 50 rows were gone.

**The cause.** A table's identity hashed its id and its folder. Such a `MERGE` gives the table a new id, as Spark's `CREATE OR REPLACE` does. So no input seemed to be the destination, and other writers counted only from the job's start.
The same mistake changed a receipt's fingerprint, which leaves out the destination's files, and caused [B172](bug-b172-an-unchanged-repeat-after-a-merge.md).

| Option | Verdict |
|---|---|
| Read the id at the version that the input has | It cannot tell once the log is cleaned, and costs a read of the log for each input of every job. |
| Keep the folder and the id apart in `Origin` | It changes the catalog and the manifests, and no reader of an origin needs the id. |
| **The identity is the folder alone** | Chosen. |

The old hash remains as the *incarnation*, which tells a running job that its table was made again. A name that an earlier release attached still has the old hash, so for it the first option is used. A tag of 16 bits marks the new identities, which need no such read.

**What was left** is fixed by [comparing the files](bug-b167-a-version-number-is-reused.md).

**The id's other uses** are sound. An intent checks the id of one fixed version. A new id makes a refresh see all of an input's files as new, which only costs time. `last_refresh` already follows merges.

**The cost.** A name that was attached before its table was deleted and made again now counts as that table, so a join from it into the new one can conflict.

**The test** is `a_join_into_its_attached_input_does_not_erase_a_commit_that_changed_the_id`, which failed before the fix.
