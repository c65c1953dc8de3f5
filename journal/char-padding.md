# Spark's CHAR is padded when it is read

Two Delta tables with a `CHAR(5)` key had `ab` and `ab   `, and did not match. In Spark 4.1 with Delta 4.4, `INSERT` and `MERGE` stored bare values, and an `UPDATE` stored
the rows that it only copied with their padding. So one table has both, and Spark pads whatever it reads. It does the same for plain Parquet whose footer has the marker, and not for Iceberg, which drops the length.

## What Spark does

I expected SQL's rule, that trailing spaces never count. Running about 70 queries showed a narrower one:

| Case | Spark 4.1 |
|---|---|
| Values, at any depth, also map keys and partition values | padded to the length |
| A top-level `CHAR` against constant text or another such column, with `=`, `<`, `<=>`, `IN` or `CASE x` | both padded to the greater length |
| Against a string or `VARCHAR` column, or in a struct, `BETWEEN`, `nullif`, `LIKE` or a function | only its own padding, so `k BETWEEN 'ab' AND 'ab'` finds nothing |
| `k IN ('ab', NULL)` | nothing, though it finds `ab` if the null is cast to a string |
| The key of `USING` with `CHAR(3)` and `CHAR(5)` | the padding of the side that it comes from, so a full join has both |

lazyjoin copies all of that, oddities included, since a user who moves a query compares its rows with Spark's. `tests/spark-types` has Spark's answers to about 150 joins and filters.

## Where the padding is added

| Option | Why or why not |
|---|---|
| Trim keys only | The result would keep bare values for other readers, and `length`, `LIKE` and a join to a string column would differ from Spark. |
| Pad in the reader only | Statistics go through the reader's conversions, and padding does not keep order: `ab` is below `ab\t`, and `ab   ` is above it. Each of three sources of bounds would need its own fix. |
| **Pad shipped values in the reader, and operands in the expression** | All bounds stay those of stored values, and one rule in `prune.rs` widens them. |

That rule keeps the minimum, since padding only raises a value. It cuts the maximum at its first space or control character and appends `!`.

Keys of one length, or against a string, are ordinary keys once padded. For two lengths the key is computed at the greater one, and the columns travel as
well, for the result. That ships the key twice, in a rare case, and leaves the hash table comparing bytes.

A folder in which only some files have the marker is read as stored. Spark's own answer there depends on which file it lists first.
