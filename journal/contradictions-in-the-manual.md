# Where the manual of 8c22211a contradicted itself

A model listed 19 contradictions and seven false statements. Another took each to the manual and the binary of the unreleased 0.2.0. *Ran* means that the product was tried, and the rest was only read.

| Subject | Today | What was done |
|---|---|---|
| Does a reader get deleted rows? | Ran: after a `DELETE` of 10 rows in 10,000, a plain `GetObject` of the file that the log names gives all 10,000. Delta readers need those bytes. | `reading-in-place` and `refresh` say so. |
| Does a repeat exit with 0 after later changes? | Ran: that of the job that made the table exits with 2, for a false reason. | [B995](bug-b995-an-insert-is-called-a-replacement.md). `guarantees` now agrees with `delta` on `RESTORE`. |
| Does any changed file fail a join? | Ran: one of a folder does, and one that a Delta log names does not. | [B994](bug-b994-a-listed-file-is-not-pinned.md). The promise stays. |
| Does `--replicate` lift the rule of two workers? | Ran: yes. Managed copies are now read back. | `guarantees` tells your own files from managed ones. |
| Is an ordered subquery printed in its order? | Ran: no, as standard SQL allows, and as `sql` said further down. | Its first sentence names the differences. So does `expressions`. |
| Are values converted to the table's types? | Ran: an append widens an integer, and refuses a decimal or text for one. `INSERT` casts. | Already mended. |
| Does a reader's key get a lease? | Ran: no. Credentials for S3 do. | `security` says so, and that `--http` is plain. |
| An outcome "never changes" | A commit from another cluster can turn a failure into a commit. | The sentence names that. |
| `recover` lets no failed id run again | Only the latest 20,000. | `guarantees` links to that limit. No record without a bound was tried. |
| Nothing is published after exit code 1 | Glue keeps an empty table, which is a known issue, and a dry run into a missing one is refused. | The promise stays. `joins` names the refusal. |
| The age of a reading | Up to 1.25 passes and 2 s. | `guarantees` no longer gives another figure. |
| How HDFS and shared files are known | A join pins them by their times. A refresh trusts only a table's shared files. | Both pages say which they mean. |
| Assumptions about stores | They were on three pages. | The list of assumptions has them. |
| `attach` reads each file | Only new and changed ones. | `joins` says so. |

Earlier changes had already mended the rest: the README's count of issues and the commit of its figures, dbt's failed models, a commit's list in memory, a refresh of 64 TB, the accuracy of the projection, Spark's timings,
short scratch, Spark's frames, a starving append (B694) and the tutorial, which is now a test. The README still has the keys' folder copied to every machine, and the changelog has a refresh never wait for a slow disk, against B699 and B716.
The brief's four promises have no conditions, and the README sends its reader to them.
