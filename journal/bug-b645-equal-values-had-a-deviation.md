# B645: equal values had a deviation

An independent review by a model found it. `HAVING stddev(price) > 0` kept 39 of 40 items whose price never changed.

**Cause.** DataFusion merges two means as `a * n / t + b * m / t`, which is not `a` when both are 19.99. The next merge squares that difference. Every `GROUP BY` over several files merges, and so does a window's tree.

**Fix.** Variances, deviations and covariances have one accumulator of our own (`predicate/spread.rs`), which moves a mean by `(b - a) * m / t`. Its states are DataFusion's, so a stage's stored result reads as before.

**Test.** `equal_values_have_no_deviation_however_their_states_are_merged`. It demands zero, and does not ask DuckDB, whose own covariance of a constant is not always zero.

**Cost.** Other variances may change in their last bits, as they did from run to run.
