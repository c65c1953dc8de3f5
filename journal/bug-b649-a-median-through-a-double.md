# B649: the median of two equal decimals was another number

An independent review by a model found it. In a `DECIMAL(18, 9)`, the median of 98765432.123456701 and itself was 98765432.123456704. Near the type's limit the job failed.

**Cause.** Both values became doubles, as in DuckDB 2.0.1. For wider decimals their distance did.

**Fix.** From 16 digits on, the value is computed in 256 bits, with the fraction as a decimal. Below that DuckDB's formula stays: it cuts off a result whose last digit depends on the double's error, and exact arithmetic would differ from DuckDB in ordinary amounts.

**Test.** `a_quantile_of_decimals_with_more_digits_than_a_double_is_exact`. It costs one more multiplication for each group.
