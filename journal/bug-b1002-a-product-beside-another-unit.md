# B1002: a product of a duration took the unit of its neighbour

A model that tested the fix of [B851](bug-b851-a-computed-duration-keeps-its-number.md) found it. With `t` in nanoseconds and `new` in microseconds, `UPDATE t SET wait = t.wait + new.wait * 2 FROM new` added 7.2 s for two hours, with exit code 0. So it went in a `CASE`, a `coalesce` and a union. The product alone was refused, as the manual says.

**Cause.** Beside a sure unit, one in doubt was assumed to have been scaled to fit.

**Fix.** Two units of different names stay in doubt (`Unit::beside`), and no duration takes them.

**Test.** `a_product_of_a_duration_stays_in_doubt_beside_another_unit`.

**Cost.** `t.wait + new.wait * 1000` needs `new.wait::BIGINT` too.
