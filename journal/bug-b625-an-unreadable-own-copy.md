# B625: an unreadable own copy was never replaced

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** Every read of the user's file gave an I/O error. Joins used the managed copy, no file counted as short, and `retire` of the managed copy's worker failed after 56 such errors.

**Cause.** Only a stored file became suspect after a failed read.

**Fix.** The worker remembers each input whose last read failed, and reports its `--input` again, which starts a search. It answers *unknown* for that path, so the leader has it read. If that fails too, the copy no longer counts.

**Test.** Its case in `cases_attaching.py`.

**Cost.** Two failed reads in a row cost a second managed copy.
