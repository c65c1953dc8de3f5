# B864: jobs at once took each other's probes for another server

**Found by** a model that tested the release binary, before the probe was released.

**How it showed.** Eight loops appended to tables of their own in one SeaweedFS, which they called `localhost`. Four jobs in 800 exited with 2, each since its probe had no file.

**Cause.** A job drops a probe that it finds, though that may be a running job's. We infer that SeaweedFS deletes the files before it forgets the table, so the owner saw a current probe with no file.

**Fix.** A job is refused only if three tries have not shown it a probe's file.

**Test.** `two_servers::nor_does_one_whose_file_goes_before_its_table`.

**Cost.** A refusal takes three probes. Three such races in a row would still refuse a job.
