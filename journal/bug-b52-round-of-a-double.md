# B52: `round(price / 2, 2)` was a cent above DuckDB's

A model that tested expressions found it in 2,114 of the prices from 0.00 to 99.99. The double 0.015 lies just below the half, but its product with 100 is rounded to exactly 1.5, and that was then rounded up.

Three rules were compared with DuckDB 2.0.1 on 28,000 doubles, many of them near a half. These are the numbers that differed.

| Places | Round the product | Round the exact value | Round the product, but at a half go by its error |
|---|---|---|---|
| 2 | 1,488 | 235 | 0 |
| 10 | 185 | 511 | 0 |
| 22 | 184 | 737 | 0 |
| 23 | 0 | 6,357 | 41 |

So the third rule is used for 1 to 22 places, which costs one fused multiply-add for a product that is a half. `FLOAT`, `trunc` and negative places already agreed.

The test is the first statement under "Values and types" in `cli/tests/binary/queries.sql`. It fails on 48ea14f5.
