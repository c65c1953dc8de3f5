# B626, B627 and B629: a listing spoke for files that it had not seen

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** A stray CSV file hid the deletion of a replicated file, even from `scrub` (B626). One name that vanished during a listing struck all 300 of a worker's sound copies (B627). A table that was attached by a glob never found the copies of a worker that had missed the attach (B629).

**Cause.** The search after an attach listed the whole folder. It took a refusal for a finished search, and a missing name for an empty folder.

**Fix.** The leader asks about the catalog's own paths, and each is present, absent or unknown. An unknown one is read. A listing only spares it from sending every path to a worker that has none, and if that fails, all are sent. See [the design](what-an-attach-may-conclude.md).

**Test.** `a_stray_file_hides_neither_a_lost_copy_nor_a_new_one`, and a case for each in `cases_attaching.py`.

**Cost.** The regular look-up sends each owner its paths, where the owner used to send them.

**Two cases missed a moment.** Those of B626 and B627 waited for the owner to leave the file's holders. One run waited in vain: the owner was struck, and was a holder again within moments, with the second managed copy. They now wait for that copy.
