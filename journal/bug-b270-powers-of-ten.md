# B270: `pow(10, -5)` was not `1e-5`

A model that tested the [move to the `libm` crate](bug-b210-values-that-depend-on-the-machine.md) compared it with c19fc0fc on the values that people expect to be exact.
`pow(10, -5)` had become 9.999999999999999e-06, so `p <= pow(10, -5)` would drop a row with `1e-5`. It was never released.

Of the 632 whole powers of ten from -323 to 308, glibc misses the literal for 2, and `libm` for 64. The test of exact powers had not seen it, since it took `log10` of each, which rounds the last bit away.

| Way | Verdict |
|---|---|
| Divide 1 by the positive power | It is right only up to 22, beyond which that power is not exact. |
| A correctly rounded library | It would mend the remainder below too. It was not tried, for the reason in B210. |
| **Look up a whole power of ten in a table of the parsed literals** | Chosen. It costs one comparison for any other base. |

**Remainder.** Powers of two, and all 404 whole powers below 2^53 of 24 other bases, were exact already. `ln(b^e) / ln(b)` is exactly `e` for 307 of those, and was for 335. `ln(9) / ln(3)` is now 2.0000000000000004.
No library promises that quotient.

`a_whole_power_of_ten_equals_its_literal` compares every exponent from -400 to 400.
