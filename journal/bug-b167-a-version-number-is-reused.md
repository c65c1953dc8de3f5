# B167, B220: a join erased rows of its own input after the table's log or location had changed

**Found by** a model that triaged the known issues. It attached a Delta table at version 1, deleted the log, converted the folder to a table again, and appended 50 rows, which made version 1 once more.
`--replace` from the attached name exited with 0, and the 50 rows were gone. We had listed B167 as needing an earlier release. It did not.

**The cause.** [The first fix](bug-b167-a-delta-table-with-a-new-id.md) knew a table by its folder, and a version by its number. A new log gives that number to other rows.

## Delta

| Option | Verdict |
|---|---|
| Keep the table's id beside the folder, and compare it at the input's version | The triage proposed it. A log that is restored from a backup keeps its id and reuses numbers too. It would also refuse a new log with just the same files. |
| Hash the commit of that version | It is cleaned away before the version is, and Spark can overwrite it. |
| Compare the digests of the two listings | An attached table's digest has footers' statistics, and leaves out files that a filter pruned. |
| **Hash the paths, sizes and deletion vectors of all live files** | Chosen, as `Origin::files`. It is the very fact that is needed. |

The listing sums the hash before it prunes. A job that removes rows computes it again at the input's version. If that differs it tries the latest version, and otherwise fails before any work.
An append skips all this, which ends [B206](bug-b206-an-append-after-a-new-log.md).

A name that an earlier release attached has no such hash, so it must be attached again before it can replace rows of its own table. Release 48ea14f5 did not even record the folder. So for such a name the leader sends the URL of one of its files, and the worker looks whether that lies in the destination.

## Iceberg (B220)

A snapshot's id is random, so no version is mistaken for another. But a table was known by its UUID and location. After `SET LOCATION`, or after it was dropped and made again, the input seemed to be another table, and newer rows were erased in the same way.

| Option | Verdict |
|---|---|
| The UUID alone | A copy has it too, and to overwrite a copy from the original is ordinary. |
| The location alone | After `t` is renamed to `t_old` and a new `t` is created, both can have one location. To fill `t` from `t_old` would be refused for ever. |
| **The name by which it was read, or a former location** | Chosen. `Origin::name` covers a move and a new table. The paths of earlier metadata files show former locations, which covers a move together with a rename. |

**What is not recognised.** We first took a table for two if it was read under one name and written under another, and had been made again or moved in between. [B261](bug-b260-to-b263-the-fixes-to-stores.md) narrowed that.

**The cost.** A job that replaces rows of its own Delta input replays the log once more, without statistics, or twice if the hash differs. Other jobs only hash each file's path as they list it. `Origin` gains two optional fields.

**The tests** are in `table_identity.rs`. Before the fix, each of the four joins that must fail exited with 0, and the join that has read all the files of a new log exited with 1.
