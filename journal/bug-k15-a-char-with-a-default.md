# K15: a `CHAR` that was added with a default reads unpadded

A model that [compared results with Spark's](comparing-with-spark-and-duckdb.md) found it. No reader of the folder can fix it. This was run in Spark 4.1.4, once with `char(4)` and once with `string` for `T`:

```sql
CREATE TABLE t (id int) USING parquet;
INSERT INTO t VALUES (1);
ALTER TABLE t ADD COLUMN c T DEFAULT 'a';
INSERT INTO t VALUES (2, 'bcde');
```

| | `char(4)` | `string` |
|---|---|---|
| MD5 of the first file | 899eb95d219ed9807abf78ae59aa069a | the same |
| MD5 of the second | 0c4453fb837a40d4e1ef178655452330 | the same |
| `c` of row 1, through Spark's catalog | `'a   '` | `'a'` |
| the same from `spark.read.parquet`, with `mergeSchema` | `'a'` | `'a'` |

Besides these files the folders have only `_SUCCESS` and checksums. So they are equal byte for byte, and whatever pads the one pads the other wrongly. Refusing the one refuses every string with a default.
The length is only in Spark's metastore. Given the folder, Spark reads what lazyjoin reads.
