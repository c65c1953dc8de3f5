# B177: a statement that started over erased a confirmed append

**Found by** a model that checked a record of requests against the promises. A statement replaced the table that it also looked rows up in. The lookup proved too large, the job [fell back](bug-k34-a-lookup-too-large.md), and it exited with 0 over 500 rows that it had never read.

**The cause.** The fallback kept the first plan as a placeholder, and the job's inputs were read from that. The lookup had become a side of the last join, so it was neither among the placeholder's sides nor among the other inputs.

**The fix.** `Catalog::sides` resolves the sides by the request's names, as `other_inputs` does. Changing the placeholder's inputs was not chosen, since its splits would then name files that those lack.

**The same mistake elsewhere.** The fallback also dropped the job's `Output`, which says since when other writers count. So a plain `--replace` erased an append that came between its two starts. The output is now kept.
The fallback also lost its cuts ([B178](bug-b178-a-fallback-loses-its-cuts.md)).
The check for one of the cluster's own tables already used the new plan's names.

**The tests** are in `cli/tests/binary/fallbacks.rs`, and all failed before the fix. It has no cost.

## The exception for refreshes

The first fix still dropped the output of a refresh whose two plans gave different schemas, in the belief that the hidden column of classes is part of its layout.
It is not: `stage_output` adds that column for each stage. So the exception is deleted, and a refresh keeps its output as any other job does.

We could not show the loss. Four refreshes fell back with an append between their starts, with inner, left and full joins, and with required, computed and list columns. All four exited with 1 even before this change.
Three more statements gave the same columns by either plan. So `a_refreshs_fallback_counts_other_writers_from_the_first_start` guards the promise, but was never seen to fail.
