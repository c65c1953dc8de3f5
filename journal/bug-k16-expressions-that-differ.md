# K16 and K55: expressions that differed from DuckDB

A model that [reviewed SQL](queries-review.md) found that the differential test of expressions ran only seed 0, and differed on 8 of seeds 1 to 19.

## An argument that DuckDB skips

All but one difference were like `substr(s, NULL, g::INT)` with a `g` that is too large. DuckDB gives null, and the job failed here.
DuckDB skips the other arguments only where it has seen that one is null for a whole vector, so its outcome depends on the batch. Ours may depend only on the row.

An operation that is null if any operand is now gives null for such a row, whichever other operand fails. A batch that fails is halved until the row is alone, and the rule is applied then (`Rows::strict`).
Evaluating the failed operand again under a mask was rejected, since that doubles the work at each level of nesting. Forgiving these errors in the test would have left valid statements failing.

## The rest

| Difference | Verdict |
|---|---|
| `%` of decimals with over 38 digits between them (seed 9) | DuckDB computes in doubles, and gives 4.4e-16 for `7::DECIMAL(38, 0) % 0.7`. Ours overflowed for long values, and is now always exact, by way of 256 bits. |
| Subtracting `TIMESTAMPTZ`s | DuckDB counts whole milliseconds, and contradicts its own answer for the same `TIMESTAMP`s in UTC. |
| NaN as text | DuckDB prints the sign bit, which depends on the processor. A row that is read again on another worker must give the same text. |
| An overflow in mid-expression | DuckDB has no answer, and ours is the exact value. |
| `var_pop` and `stddev_pop` of one NaN or infinity | DuckDB gives 0 for one row, though NaN for several, and for `covar_pop(f, f)` of that one NaN. |
| `reverse` and `\pL` | Of the first 200,000 code points, 132 and 4,924 differ. All but U+11A3A were unassigned in Unicode 14, so the libraries have other versions of Unicode. |

Whether `exp`, `ln` and `pow` differ between workers' libraries was not tested then. [They did](bug-b210-values-that-depend-on-the-machine.md).

## The tests

The test of expressions runs seeds 0 to 19. It leaves out only a remainder that is a `DOUBLE` in DuckDB and a decimal of 38 digits here.
It demanded that a single operation fails wherever DuckDB's does. With a null operand it now demands null, as for `dt <= ns` with a date that no `TIMESTAMP_NS` holds and a null `ns` (seed 3).
`a_remainder_of_long_decimals_is_exact` checks those against DuckDB's integer arithmetic, and shows that DuckDB's own answer is another.
