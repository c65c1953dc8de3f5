# B619: a new disk reused a name

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** A worker got a new disk, and its writer numbered today's file 0 again. The attach failed and advised `--accept-input`. With that flag it exited with 0, and replaced the old file 0 and its last copies.

**Cause.** A worker that was named in `--accept-input` was still asked whether it had rewritten a file. [B531](bug-b530-a-new-disk-below-the-table.md) had since stopped that for a disk that is not recognized, but not for a folder that is replaced under a running worker.

**Fix.** The user has said that this input is another, so it is believed about nothing. Other bytes under an old name need `--accept-deletions`.

**Test.** `an_accepted_input_does_not_replace_a_file_by_reusing_its_name`.

**Cost.** A true rewrite on that worker is refused on the night of the flag.
