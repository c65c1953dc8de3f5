# B781: the least 64-bit timestamp was taken for `-infinity`

An independent review by a model found it. DuckDB takes it for a day in 290309 BC. Its `-infinity` is one tick later. Dates are alike.

**Cause.** `Moment::of` took all from the infinities outwards for infinite.

**Fix.** Only those two values are infinite. A cast then no longer keeps the order of the two least values, on which skipping files relies. So a bound that is one of them counts as unknown after a cast.
A first version also let a sum give the least value. The differential test of expressions showed that DuckDB calls that an overflow.

**Test.** `the_least_timestamp_is_finite`.

**Cost.** A file whose least value is `-infinity` is not skipped by a lower bound on a cast of that column.
