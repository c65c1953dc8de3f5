# A review of SQL

A model that wrote none of `lazyjoin sql` read the compiler, and compared rows, names and types with DuckDB's.
Times are of single runs of a test build on a busy machine, with two threads and `--memory 16MiB`.

## What was run

| Trial | Count | Outcome |
|---|---|---|
| Statements aimed at the compiler's rewrites | 208 | 2 had wrong rows, 2 a wrong type, and 59 were refused. Now 38 are refused, and none is wrong. 4 others succeed where DuckDB fails. |
| Unions, groups, orders and keys of 20 pairs of stored types, and partitioned folders | 220 | None was wrong, and 41 were refused. |
| Random statements from a new generator; 240 were on 400,000 rows with a hot key and nulls | 2,940 | 2,515 agreed, and none was wrong. 416 were refused, mostly for comparing or ordering structs and lists. 9 were too large to finish or to compare. |
| Hot keys, rows of 320 kB and many groups, on up to 3 million rows | 23 | Private memory was at most 43 MiB of the 80 allowed. 4 failed, and 2 took over a minute. |
| `--refresh` of 13 statements for 10 nights, from Delta into Delta and Iceberg | 260 | All were right, and 68 were incremental. |
| Six statements on 3 coordinators and 5 workers, during 134 kills, stops and pauses of a worker or the leader | 471 jobs | All committed the right rows, and each succeeded again under its job id. A reader's 251 exports were each one whole result. No data file outlived its table. |

The random statements found no wrong row, though they nest outer joins, subqueries and row numbers deeply. Both wrong results came from reading the code.
So did most refusals, because a generator spells each expression in one way only.

## What was fixed

| Fault | Cause | Now |
|---|---|---|
| `SELECT (SELECT ...), count(*) FROM empty GROUP BY ALL` gave no row | Any subquery counted as a group. | An item is a group only if it names a column of `FROM`. |
| `integers EXCEPT decimals EXCEPT texts` kept too many rows | The whole chain was cast to one type. | Only `UNION` is flattened. |
| A join on ranges with no `=`, of 3,000 and 800,000 rows, took 41 s. As a left or anti join it failed for memory. | It was always a lookup, which tries every row. | Beyond about 100 rows it is an exchange on a constant key, which searches and spills: 0.7 s. |
| A correlated `NOT IN` on a hot key had done a third after 60 s | It tested each pair of a key for nulls. | It counts each key's nulls: 3.6 s. |
| `SELECT UPPER(t) ... GROUP BY upper(t)` was refused, as were other brackets or the other spelling of a cast | Groups were matched by their text. | Equal expressions share the first one's template. |
| A union of INT96 timestamps with any others, or with `NULL`, was refused | The types were equal, and their storage was not. | Such a column is computed in every branch. |
| `UNION BY NAME` was refused if a branch lacked a list or struct | No cast names the type. | The null is the padding of an empty left join. |
| `bit_xor` of an `INTEGER` was a `BIGINT` | It is folded in 64 bits. | It is cast back. |
| Lookups escaped the limit on a stage's expressions | They had no weight. | Their keys, filters, columns and conditions count. |

These were refused, and now run: a subquery in an outer join's `ON`, `EXISTS` as a value with one inequality, `= ANY`, `<> ALL`, `FILTER` with no `WHERE`,
`first(x ORDER BY y)`, `count(DISTINCT (a, b))` and `GROUP BY (a, b)`.

## What remains

- A lookup's size was [a guess that was taken for a bound](bug-k34-a-lookup-too-large.md).
- **A scalar subquery that is correlated by an inequality** is refused. The general rewrite joins it with the outer query's distinct values. That computes the outer query twice, and would give wrong rows if the two broke a tie differently.
- **`(a, b) NOT IN`** is refused. Without testing every pair, it takes an anti join for each pattern of nulls.
- Structs and lists cannot be ordered or chosen by `coalesce`, and one cannot be selected twice in a branch of `EXCEPT`.
- The limit on expressions does not add up over stages. Sixty stages with 1.5 MB of literals each took 3 s, and 22 MiB more than one.
- The differential test of expressions [differed on 8 of seeds 1 to 19](bug-k16-expressions-that-differ.md).
- A value that overflows its narrow type in the middle of an expression is exact here, and an error in DuckDB. That is documented too.
