# `DELETE`, `UPDATE` and `MERGE` are queries over rows with ids

**Problem.** They must be exact, touch only the files that have changed rows, and commit once to three kinds of table.

**What did not fit.** A refresh strikes rows by the class of their key, and so also strikes innocent rows, which it then joins again. A statement has no key, and its condition may be any join or subquery.

**Decision.** The statement reads a view of its table in which each row has an id: its file's position, and its own in the file. It compiles to an ordinary query with one row for each change.
So it has the planner's pruning, lookups, hot keys and spilling, and a lost stage is made again as in any query.

1. A stage brings the ids of each file together. A worker counts them in a bitmap. Fewer bits than ids is the standard's error for a row that is matched twice.
2. The leader logs each file's fate from that count: dropped, struck, or written again.
3. The last stage joins the files that are written again with the changes, on the id. The statement is evaluated once, so a `LIMIT` or a tie cannot choose other rows the second time.

A struck file gets the refresh's kind of deletion vector, which every reader of the cluster already applies. The commit checks that the vector has exactly the dead and the marked rows.

**Delta and Iceberg tables are written again, and get no vectors.** That is both formats' default, and every reader takes it. It costs most for a few rows in many large files.

**A rival's commit is an error, and no retry.** The ids belong to one version, so all work would be done again, and the caller may not want its statement applied to rows that it has not seen. An `INSERT` has no ids, and goes after its rival.

**`*` needs the same columns in the same order,** since DuckDB fills by position and Spark by name.

**Cost.** Three stages at least, and the changed rows are stored once before they are written.

## A test that counted leftovers

The trial of few files demanded that a `DELETE` of no row leave every inode in the workers' stores, and failed once on a busy machine. Those stores can still have the pieces from which the table was made, or a surplus copy, until a clean-up. Which of those went was not recorded. It now demands that each of the table's own files keep an inode.
Its next assertion failed in one of six runs: the rows lay in a file of 2,048, and one of under 4,096 is written again by design. It now allows for such a file if the table has one.

## On tables that others wrote

A second author tried the statements where they had never run. Spark runs each statement, its rows are kept, and the table is rolled back. lazyjoin then runs it, and both read the result (`trials/lake/statements.py`).

| Tables | Statements | Differences |
|---|--:|---|
| Six Iceberg histories, three of them in S3 behind a catalog, with renamed, dropped and widened columns, changed partitioning, and position and equality deletes | 108 | none; version 3 refuses all but `INSERT`, as documented |
| Three Delta histories, with deletion vectors, column mapping, widened types, INT96 and shallow clones | 54 | none |
| Delta and Iceberg tables in S3, while `deltalake` and pyiceberg updated the same rows | 28 | no update of either side was lost; 12 ended with exit code 1 |

These were also right, by hand: a file of many row groups under a vector, dates of the legacy calendar, variants, clustering, constraints, imported files without field ids, and an old version as the source. A branch or an old version as the target is refused.

- `SET` of a `CHAR` column was refused. Its cure led to [B520](bug-b520-an-append-ends-a-char.md).
- `DELETE … WHERE c = 'z'` on a `CHAR(3)` deletes the row here, as a `SELECT` finds it. Spark's `DELETE` on a table named by its path did not.
- Still refused, though Spark takes them: a `MERGE` that only inserts into an append-only table, and a Delta table with a `void` column.
