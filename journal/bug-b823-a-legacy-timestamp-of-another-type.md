# B823: a legacy timestamp that Spark declares as the other type is days off

It was found by a model that tested the release binary. It is open.

**How it showed.** A file written with `LEGACY` rebasing has 1000-01-01 as a `timestamp`, and is read as `timestamp_ntz`. Spark gives 1000-01-06, and a join
that is handed over gives 1000-01-01. The other way round, Spark gives 0999-12-27 and the join 1000-01-01. With the file's own types the two agree.

**The likely cause.** Spark decides whether to rebase by the declared type, and lazyjoin by the file's.

**What would fix it.** The worker should refuse such a file under Spark's declared schema, so that Spark runs the join. The plugin reads no footers, and cannot tell.

**The test**, which is expected to fail, is `test_a_legacy_timestamp_is_rebased_by_the_type_that_is_declared`.
