# B371 and B372: stages were told as a change of leader, and an `OR` of coarse keys writes its pairs

**Found by** a model that tested [the new plans](join-order.md) and had not written them.

## B371

A left join on an `OR` starts three stages at once. On a calm cluster, the log said twice that a new leader had taken over.
A stage took the saved history for its own leader's only if that had a snapshot from this term, and the first stage saves it before it has any. The fault is older than these plans, but few statements met it.

**Fix.** With no snapshot, the time of the submission decides. The test is `stages_that_start_side_by_side_are_not_told_as_a_change_of_leader`.

## B372

The branches of an `OR` were written before anything aggregated them. Here 100,000 rows meet 1,000 on keys of four and five values, so that two pairs in five match. Each was run once, on a busy machine.

| Statement | Every pair tested | A join for each branch |
|---|--:|--:|
| `max` and `min` for each small row | 10.6 CPU s, 1 MiB written | 20.9 CPU s, 1,054 MiB written |
| The three greatest products | 13.3 CPU s, 1 MiB | 26.0 CPU s, 1,091 MiB |
| Any ten pairs | 10.2 CPU s | 5.6 CPU s |

The rows are right, but 4 MB of input took a gigabyte of disk, which a cluster would also copy.

| Remedy | Against it |
|---|---|
| Test every pair if a key's sample matches over one pair in sixteen | A sample ignores filters. Two tables of addresses, of which a third are blank and filtered out, would be tested on every pair, and never end. |
| Put the filters, the partial aggregate and the first rows into each branch | Built. It does not serve `UNION ALL`, whose branches may store a column, and so its states, differently. |

On new tables of that shape, with no cluster, in a development build, once each on a busy machine:

| Statement | Before | After |
|---|--:|--:|
| `max` and `min` for each small row | 11.6 CPU s, 40,000,000 rows written | 2.8 CPU s, 2,000 |
| The three greatest products | 11.0 CPU s, 40,000,000 | 4.4 CPU s, 18 |

The pairs are still written if a further join, a window or grouping sets follow. The test is `random_reductions_of_joins_by_or_agree_with_duckdb`.

## What held

| Test | Compared with |
|---|---|
| 1,400 random statements with `OR`s, null-safe keys and many-to-many joins under aggregates, over nulls, NaN, INT96 and nested columns | DuckDB |
| 226 statements whose keys pair up 26 types, `CHAR` among them, of which 42 are refused | the build from before these plans |
| Six refreshed statements over twelve nights, whose tables change sizes and repeats | DuckDB |
| 1,500 joins of random columns, read back by DuckDB and pyarrow | DuckDB, and the input's bits |
| Joins of about 1 GB decoded on workers of 16MiB, with kills, pauses, short scratch, twins, 400 columns and rows of 7 MiB. The peak was 51 MiB of the 80 allowed. | DuckDB |
