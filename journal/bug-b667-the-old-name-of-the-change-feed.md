# B667: a change feed under its old name showed copied rows as changed

**Found by** an independent review by a model, at 8c22211a.

**How it showed.** In a table with `delta.enableChangeDataCapture`, a `DELETE` of one row showed in Spark's feed as 79 changes.

**Cause.** A rewrite writes no change files, so it is refused in a table with a feed. That check knew only `delta.enableChangeDataFeed`. Delta's `DeltaConfig.scala` has the old name as an alternative to the new one.

**Fix.** One function knows both names, for this check and for that of the feed's reserved columns.

**Test.** The case `a_delete_honours_a_change_feed_under_its_old_property`.

**Cost.** Such a table now takes only `INSERT`, like any other with a feed.
