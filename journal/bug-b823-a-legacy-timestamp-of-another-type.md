# B823: a legacy timestamp that Spark declares as the other type is days off

It was found by a model that tested the release binary.

**How it showed.** A file written with `LEGACY` rebasing has 1000-01-01 as a `timestamp`, and is read as `timestamp_ntz`. Spark gives 1000-01-06, and a join
that is handed over gives 1000-01-01. The other way round, Spark gives 0999-12-27 and the join 1000-01-01. With the file's own types the two agree.

**The cause.** Spark decides whether to rebase by the declared type, and lazyjoin by the file's.

**The fix.** A column that is to be read as Spark would is rebased by its declared type too (`Calendar::rebase_as`), so the join stays in lazyjoin. It costs nothing.

**The test** is `test_a_legacy_timestamp_is_rebased_by_the_type_that_is_declared`, for three ways to store a timestamp and both declarations.
