# K36: a condition failed on a row that had no partner

The model that built [conditions](conditions.md) noted it. In `a JOIN c ON id = k AND s::INT > n`, text that is no number failed the job even if no row of `c` had its key.
The parts that read one side, and the values of inequalities, are computed for all rows of the build side. Which side that is depends on the sizes.

| Option | Verdict |
|---|---|
| Compute them when a key is first probed | The rows are sorted by those values before any probe. |
| Test fallible parts pair by pair | A range join on a cast would become quadratic. |
| **Set the failing rows aside** | Chosen. It costs nothing unless a row fails. |

`Candidates::of` halves a batch that fails until it has the rows at fault. Those can match nothing. Each is paired with the other side's rows of its key, and the whole condition is evaluated in the order of its text. So the job fails only if a pair reaches the failing part.
That takes quadratic time for a hot key with many such rows, where the job used to fail.

The planner also pushed such parts down to the scans, which [B61](bug-b61-a-guard-with-a-subquery.md) covers. The argument that DuckDB skips is in [K16](bug-k16-expressions-that-differ.md).

`a_condition_fails_on_no_row_that_lacks_a_partner` fails on 18353fb6.
