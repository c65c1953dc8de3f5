# Keys and targets that were refused

Thirteen cases, rebuilt from public bug reports, ended with exit code 2: float and struct keys, `month=09` against an integer, and Delta targets with nanoseconds, unsigned integers,
variants, constraints, generated, identity and default columns, `checkpointProtection` and `icebergCompatV2`.

## Keys

The join compares bytes, so a key needs one spelling for each value.

- **Floats** become a computed key: the bits of a double, with one zero and one NaN. The evaluator picks the common type, so an integer meets a float as in DuckDB.
  The column travels beside the key, so `-0.0` keeps its sign in the result. Normalising the column itself would have saved 8 bytes a row, and changed users' values.
- **Structs, lists and maps.** We first planned to rewrite a struct as one key for each member, which does nothing for lists, and then an encoder of whole values.
  Neither is needed. Each leaf already travels as one string of levels and values for each row, and two values are equal exactly if all those strings are.
  So each leaf is a key, read with all levels optional and in the common type. Nulls inside then equal each other, as in DuckDB, and a null at the top matches nothing.
  Reading the code for this showed that Iceberg's default for a missing member was not converted to the key's type. It is now, though no test has such a key.
  A full join still refuses members of different types, because its result would need a common nested type.
- **`month=09`** stays text, so that the zero is not lost, and the schema notes that all folders are numbers. Only such a column is cast when it meets an integer.
  DuckDB casts any text. We kept the refusal for stored text, since a join that fails on its last row after an hour is worse than one that asks for a cast at once.

## Types

The libraries disagree on unsigned integers. `deltalake` and pyiceberg keep the width and fail on large values. Spark doubles it, and never fails.
A nightly job should not begin to fail when its ids pass 2^31, so new tables get Spark's types. Tables that the others made take any value that fits.

A shredded variant is put together again as it is written, by the code that the reader uses. Doing so in the scan would need the destination to be part of the join's specification,
whose digest is stored in tables to recognise a repeated job.

## Rules

A table's expressions are in Spark's dialect, and the evaluator has DuckDB's. A second dialect in the evaluator would put a flag in every operator. Instead `delta/spark_sql.rs` translates
a list of constructs, and refuses the rest by name. These would have differed in silence:

| Spark | DuckDB | Translation |
|---|---|---|
| `CAST(2.75 AS INT)` is 2 | 3 | `trunc` first |
| a float beside `0.1` becomes a double | the literal becomes a float | a cast to double |
| `smallint * 1000` is an `INT` | a `SMALLINT`, which overflows | the literal is cast |
| `"a"` is text, and `\` escapes | a column; no escape | literals are written anew |
| `concat` with a null is null | it skips nulls | `\|\|` |
| in `RLIKE`, `$` also matches before a last line break | only at the end | the break is added to the pattern |
| a `CHECK` that is null fails | it passes | must be true |

`CAST(t AS DATE)` depends on the Spark session's time zone, which a table does not record. We use UTC. Quotients of decimals stay refused, since Spark rounds them by rules of its own.
`lower` and `upper` fail a row with one of the few letters, other than `ß`, that Spark treats differently. The `delta` trial gives the same rows to Spark and to lazyjoin, and compares the tables.
It showed two mistakes of ours. We cut trailing spaces to fit a `VARCHAR`, as Spark does for its own tables, but Delta refuses them. And a list of variants from Spark was still refused.

## Identity columns

Each task needs numbers that no other has, though any task may run twice and the leader may change.

| Source of a task's number | Why not |
|---|---|
| its serial | it is random in 63 bits |
| the first cell of its cover | unique among accepted tasks, but at 64 TB there are about 10^11 cells, so a few nights would use up a `BIGINT` |
| a counter in the Raft log | one entry for each task, and a new kind of command, for a rare feature |
| **an object that it creates in the job's folder** | chosen: about two small writes for a task, and only for such tables |

A block has 2^30 numbers, so a job of 76,000 tasks uses about 2^50, and a table lasts for thousands of such nights. The commit raises the high-water mark from the files' statistics.
Another writer that raised it meanwhile has changed the layout, so the job fails with a conflict.

## Still refused

`icebergCompatV1` wants partition columns last in a file, and `icebergCompatV3` wants row ids materialized. Iceberg defaults of nested values are not written.
With UniForm we write compatible files but not Iceberg's metadata, and say so in a warning.
