# K33: a join was failed as stuck after long work had failed once

**Found by** a model that [played random joins in the simulator](bug-f1-healthy-joins-failed-as-stuck.md#long-work-that-fails-once).

**Cause.** After any failure, a worker's work counted as progress only beyond the point that an earlier attempt had reached. So a scan of 20 s that failed at its end used up a stall timeout of 20 s while it was done again.

**Fix.** The job is not failed while a second attempt advances. That attempt does not restart the timer.

The first idea was to count it as progress. The regression `scan-fails-as-another-ends` refuted that: with a disk that stays bad, the job failed a whole scan late.

**Cost.** If the second attempt outlasts the stall timeout and fails too, the job fails only then.

**Test.** `a_join_outlasts_one_failure_of_a_scan_that_takes_a_stall_timeout` was an expected failure.

## What is still open

Several faults that must be found in turn, room only behind very slow links, and a slow upload to HDFS. Nothing new was tried for them. The simulator's expected failures named F1 show the first two, and the third has no test.
