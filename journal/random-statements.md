# Random statements against DuckDB

The generator had none of the kinds in which testers found wrong rows. `cli/tests/binary/random_statements.rs` now also makes these:

| Kind | How its rows stay determined |
|---|---|
| Ties under `row_number()` and `LIMIT` | Only the keys of the partition and the order are selected. |
| NaN, infinities and both zeros as keys; inexact sums | Such a sum is last, and is compared in nine digits. |
| A `WITH` that is read several times | If ties or a sum leave its rows open, the statement is `(q) EXCEPT (q)`. |
| Keys of mixed types: signed, unsigned, decimal and float; date, timestamp and instant | Both engines cast them. |
| Structs and lists as keys, groups and columns of sets | They are never ordered. |

CI runs 147 statements. A long run is:

```sh
LAZYJOIN_SEED=500000 LAZYJOIN_CASES=6000 cargo test -p lazyjoin --test binary random_queries_with_no -- --nocapture
```

`LAZYJOIN_BINARY` names another build. Four such runs on four busy cores did about 11 statements a second together.
The tables have at most 3,000 rows, and there is no cluster. The binary was replaced several times during these runs, as fixes were made. Empty results were not counted apart.

| Generator | Seeds from | Compared | Differed |
|---|---|---|---|
| First version | 100000, 200000, 300000, 400000 | 5,800 | 2 |
| Present | 500000, 600000, 700000, 800000 | 21,400 | 0 |

**Both differences were DuckDB's.** For `QUALIFY row_number() OVER (PARTITION BY k ORDER BY f * 2) = 1` above a left join, it chose a null before a number. With its rule `top_n_window_elimination` off it gave our rows, so the comparison now turns that off.

**Some batches of 200 were lost, and are not counted.** The first version sized only whole chains of joins, in DuckDB's order. Three of its runs stuck in such a probe, one at 33 GB. In the fourth, a statement outlasted the test's wait here, and was not identified.
Each join is now sized, with a limit on memory, and no statement has timed out since. The run from 800000 ended after 3,400 with an internal error of DuckDB's.

One build, of commit c64bac66, then ran 21,000 fresh statements: 3,000 from each of the seeds 6100000, 6200000 and so on to 6700000. None differed. Seven processes took 14 minutes.

After the fixes of B61's keys, B118, B155, B174 and B175, 3,000 statements from the seed 8200000 agreed with DuckDB. So did 2,000 from 8100000 in a build that always took the plan to which a job falls back, which random statements otherwise hardly reach.
