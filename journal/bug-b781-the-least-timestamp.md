# B781: the least 64-bit timestamp is taken for `-infinity` (open)

An independent review by a model found it. DuckDB takes it for a day in 290309 BC. Its `-infinity` is one tick later.

**Cause.** `Moment::of` takes all from the infinities outwards for infinite.

**Not fixed.** Skipping files relies on casts keeping the order of their values. A finite value below `-infinity` would break that, and could lose rows of other values, so the statistics need a case for it first. No code was tried.

**Test.** `the_least_timestamp_is_finite` is expected to fail.
