# K33: a join was failed as stuck after long work had failed once

**Found by** a model that [played random joins in the simulator](bug-f1-healthy-joins-failed-as-stuck.md#long-work-that-fails-once).

**Cause.** After any failure, a worker's work counted as progress only beyond the point that an earlier attempt had reached. So a scan of 20 s that failed at its end used up a stall timeout of 20 s while it was done again.

**Fix.** On such a worker the second attempt counts too, and only later ones must get further.

**Cost.** A join that goes in circles fails one attempt later.

**Test.** `a_join_outlasts_one_failure_of_a_scan_that_takes_a_stall_timeout` was an expected failure.

## What is still open

Several faults that must be found in turn, room only behind very slow links, and a slow upload to HDFS. Nothing new was tried for them. The simulator's expected failures named F1 show the first two, and the third has no test.
