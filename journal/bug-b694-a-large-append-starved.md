# B694: a large append never ended beside small ones

**Found by** an independent review by a model, from a recorded history.

**How it showed.** An append of 18 MiB takes 3 s alone. Beside one insert a second it was still `committing` after 60 s, with a stall timeout of 15 s. Its leftovers took up to 1,218 MiB, and other jobs failed for full disks.

**Cause.** Each rival's commit threw away the job's runner. The next one recut and copied the whole result under new names, with a new stall timer. Nothing gave it a turn.

**Fix.** [Edits take turns](edits-take-turns.md). The files that were written for an edit, their copies and its timer outlast a rival. Only the links to the table's files are made again. After eight rivals have overtaken it, which takes whole replacements or a standstill, it has one more stall timeout.

**Tests.** `simulator/tests/ending.rs`: `a_large_append_commits_beside_small_ones_that_never_stop` and `a_large_append_ends_beside_replacements_that_never_stop`. Both allow one recut for each worker.

**Cost.** A small append waits while a large one links and reads back, but not while it recuts or copies. Locally, on a busy machine, the append now takes 6 s beside the inserts and 7 s alone, and 72 MiB at its peak.
