# W12: a refresh counted a copy that had rotted

**Found by** a model that compared the documents' promises across releases. The exception was documented, and had been made for speed.

**How it showed.** Bits of a stored file flipped, with no change of its times. The next refresh committed that copy as one of two. If both had rotted, it exited with 0 for a table that could not be read.

**Cause.** A worker confirmed a new link without reading it, if its process had ever verified the file. Only the scrub would find the damage, and that takes about 36 hours for each terabyte.

**Fix.** After linking, holders read their copies in batches, as those of a load or a join do. So do the holders of an `unchanged` table. A damaged copy is made again from the other, and two start a full join.

Reading inside the question that makes the links would have saved a round trip. But that question has up to 4,096 files of any size, and nothing read would survive an interruption.
Reading only files that were last verified long ago would have been a weaker promise again. Neither was built.

**Cost.** Every refresh on the cluster reads both copies of the whole result from disk, which is [10 GB a night at the standard size](refreshed-tables.md). It sends nothing more.
New files are read twice, at the end of their stage and here. The time was not measured with this change.

**Tests.** `no_refresh_keeps_a_copy_that_has_rotted` and `a_refresh_joins_again_what_has_rotted_on_both_holders`.

## A bad sector on both holders

**Found by** a model that tested this fix. If reads of both copies of a kept file gave an I/O error, an incremental refresh failed at its stall timeout, and so did the next. It held when the bytes were changed instead, and when the scrub reached the file meanwhile.

**Cause.** Only the new link was read, so only that name was reported lost. The old name kept its holders, and the leader saw no reason to join in full.
A wrong checksum already made the worker suspect every name with the same contents. An I/O error did not.

**Fix.** Now it does, at the first failure, so both names spend their ten seconds of grace together. Having the leader start over when all links are lost would have mended the job, but left the old version's copies counted as sound.

**Test.** `a_refresh_joins_again_what_it_would_keep_if_neither_holder_can_read_it`.
