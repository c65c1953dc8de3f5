# B770: a spoilt managed copy was not made again

**Found by** the test of [U5's fix](bug-u5-managed-copies-were-not-read-back.md), on a heavily loaded machine. No release has it.

**How it showed.** With two workers and one bad write of each copy, the attach stalled and exited with 1.

**Cause.** Two were found by reading, and the run does not tell which struck. A reading reports a loss as it finds it, and again in its answer. If the new copy landed between the two, one bad write counted as two, and the only target was given up. And a worker that was slow to read was avoided as a target, which was not undone when its reading failed.

**Fix.** A loss counts once for each reading, and the avoided workers are chosen again at each survey.

**Test.** `no_attach_commits_a_managed_copy_that_is_bad_on_its_disk`. Its first reading now takes five seconds, so that both can happen.

**Cost.** None.
