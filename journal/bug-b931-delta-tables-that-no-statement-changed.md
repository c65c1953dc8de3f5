# B931: statements refused three kinds of Delta table that Spark changes

**Found by** an independent review by a model, which ran statements on tables that Spark had made.

| Table | Cause | Fix |
|---|---|---|
| It has a `void` column | The layout refused the type. | It is written as nulls of no type. |
| It is partitioned by bytes | Their text would have been hexadecimal. | It is their UTF-8, as Spark writes and we read it. Other bytes are refused before the intent. A new table still cannot be partitioned so, since readers disagree on that text. |
| It is append-only, and a `MERGE` only inserts | Every rewrite was refused by its mode. | It is refused before the intent if it would remove a row. |

**Tests.** `odd_delta_columns` and `append_only` in `bindings.py`.

**Cost.** A `DELETE` in an append-only table is refused only after its work.

The same review noted that an Iceberg snapshot which lists a file twice is refused. Iceberg's specification forbids that and lets a reader fail, so it stays, and the manual now says so.
