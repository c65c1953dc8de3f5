# B208: a gateway's 404 is believed of a Delta log

**Found by** a model that tested the connectors. A proxy answered one read with 404, at 217 of 445 positions in turn, and 16 jobs failed. A 503 in the same place did no harm.
On a Delta log entry the job exited with 2, and once that was the repeat of a committed `--job-id`. On a staged pack it exited with 1, in Iceberg too. No row was lost.

**The cause,** from reading: `delta/verified.rs`, `delta/outline.rs` and `output/job_folder.rs` believe a bare 404. B184's fix did not reach them. `delta/authors.rs` believes one too, and nobody has tested whether that gets past the guard against writers that can erase a commit.

**Open.** No fix was tried, and the suite has no test. `gateways_404_on_a_delta_log.py` in [the archive](runs/scripts-from-b207.tar.xz) shows it.
