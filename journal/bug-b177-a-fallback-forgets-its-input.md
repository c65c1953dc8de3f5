# B177: a statement that started over erased a confirmed append

**Found by** a model that checked a record of requests against the promises. A statement replaced the table that it also looked rows up in. The lookup proved too large, the job [fell back](bug-k34-a-lookup-too-large.md), and it exited with 0 over 500 rows that it had never read.

**The cause.** The fallback kept the first plan as a placeholder, and the job's inputs were read from that. The lookup had become a side of the last join, so it was neither among the placeholder's sides nor among the other inputs.

**The fix.** `Catalog::sides` resolves the sides by the request's names, as `other_inputs` does. Changing the placeholder's inputs was not chosen, since its splits would then name files that those lack.

**The same mistake elsewhere.** The fallback also dropped the job's `Output`, which says since when other writers count. So a plain `--replace` erased an append that came between its two starts. The output is now kept.
A refresh whose two plans differ in their results' schemas still looks at its table afresh, since its layout depends on the plan. It also lost its cuts ([B178](bug-b178-a-fallback-loses-its-cuts.md)).
The check for one of the cluster's own tables already used the new plan's names.

**The tests** are in `cli/tests/binary/fallbacks.rs`, and all failed before the fix. It has no cost.
