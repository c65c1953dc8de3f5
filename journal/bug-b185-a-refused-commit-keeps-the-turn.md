# B185: a job whose commit was refused kept other jobs out of its table

**Found by** a model that tested clients and connectors. A catalog refused one job's commit with status 400, every time. Later jobs, which it would have accepted, stalled until `cancel --force`.

**The cause.** Jobs take turns at a table, so that they do not lose races to each other. A bound job kept its turn for as long as it tried, which is a day.

**The fix.** A job whose write is refused steps aside, and races like a writer from another cluster. Turns only save work, so this is as safe as before.

**Not chosen: failing the job.** A refusal speaks only for its own request, and an earlier one may still land. Access can also be given back. So its command still exits with 3 unless another commit settles it.

**The test** is `a_job_whose_commit_is_always_refused_keeps_no_other_out`.
