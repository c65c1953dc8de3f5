# B178: a statement that started over did not keep its cuts

**Found by** a model that checked a record of requests against the promises. A statement with `--keep-cuts` exited with 0, and `--cut-like` was then refused for its version.

**The cause.** A job of several stages cannot keep its cuts, since its last join's splits are of files that are deleted when it ends. That was checked for the first plan, but not for the one that replaces a lookup which proves too large.

**The fix.** A job that keeps or repeats cuts has no fallback. It exits with 2, says that the lookup needs more memory, and publishes nothing.
Keeping the cuts would mean keeping the earlier stages' results for as long as the table, and those could be lost with the very segment that is to be made again.

**The cost.** Such a statement fails, as it did in 48ea14f5.

**The test** is `a_statement_that_is_to_keep_its_cuts_does_not_fall_back_and_lose_them`, which failed before the fix.
