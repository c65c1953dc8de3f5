# An attach blamed a file for an I/O error of one worker's disk

**Found by** a model, in earlier work that was never released. The fix and its test were taken from there.

**How it showed.** One worker's disk gave `EIO` for an input file. The attach failed as if the file were bad, even if `--min-copies` said that other workers had every file.

**Cause.** Every fault of a listing that had no case of its own became `BadFile`.

**Fix.** Such a worker is now a gap in the evidence, like one that is down or hung. The attach goes on if `--min-copies` covers the gap. Otherwise it exits with 1, and names the disk.

**Cost.** None.

**Test.** `an_attach_leaves_out_a_failing_disk_only_if_its_files_have_copies`.
