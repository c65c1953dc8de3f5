# An attempt to break SQL's shortcuts and the scans of partitioned tables (B503)

A model that did not write them compared the release build of e3b97f41 with DuckDB 2.0.1. It ran with no cluster, and on five workers of 48 to 256 MiB,
which were killed 224 times in some of the runs. It found no wrong row. The scripts were not kept.

| What was drawn | Count |
|---|---|
| Statements with `LIMIT`, distinct aggregates, subtotals, star joins and hot keys, on plain, Hive and Delta tables | 1,854 |
| A `WITH … LIMIT` that several stages read, while two or three workers were killed at a time | 60 |
| `DELETE`, `UPDATE` and `MERGE … USING (…)` on partitioned tables, each followed by three reads | 144 |
| Reads of an Iceberg table with defaults, missing columns and deleted rows | 90 |
| Nights with keys of mixed widths, lookups and uneven files | 297 |

Two answers differed, and DuckDB's were the wrong ones. Both statements read one subquery with a large `OFFSET` and again without it.
One said that a `WITH` of 207 rows did not exist, and the other took 999 rows under `LIMIT 77`.

## B503: a column named `using`

`MERGE … ON s.k = t.k WHEN MATCHED THEN UPDATE SET a = s.using` had become a syntax error. The parser took any second `USING` for the list of keys.
It now does so only before a bracket, which costs nothing. Asking users to quote the name was the other option, but DuckDB does not.

## What stays

- **Maps and uneven files.** With one file of 600,000 rows, twelve of 500 and `--changed-keys-max 30`, a change to 1,333 keys, of which the large file had none,
  made the night full. The estimate assumes that the lists' entries lie where the bytes do. The rows were right.
- A partitioned table's row now counts each column's slot towards the row limit, as any other table's does. One 200 bytes under the limit, with a partition value of 180, is refused where it passed.
- `MERGE` refuses DuckDB's bare `THEN UPDATE` and `THEN INSERT`, and calls them invalid. `UPDATE SET *` and `INSERT *` work.
