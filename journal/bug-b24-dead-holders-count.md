# B24: a load counted holders that had died

**Found by** a model that followed up leads from reading the code, with real processes on slow links.

**How it showed.** A holder of one file died during an upload, so that file was copied again before the commit. Meanwhile one or both holders of another file died with their disks.
About 16 s later, with `status` already showing them as down, the load exited with 0 and `two_machines`. The file had one copy, or none.

**Cause.** A load dropped a confirmation only when the roster had another incarnation of its holder, and a dead worker keeps its incarnation. The end of a session was passed only to adoptions.
`Publish` carried no confirmations, so the catalog checked none.

**The same mistake elsewhere.** An attach never took back an answer. A join stopped checking the age of confirmations after it had asked again twice, and had no other check for a dead holder.

**Fix.** All use [one rule](when-a-copy-counts.md), which also lists the options. A load now also has a new copy read back before it counts, and copies around a holder that is failing or slow to answer.

**Cost.** A load whose holders answer over half a second apart takes up to two more round trips, as a join does. An attach whose worker reconnects has that worker list its input again,
and one whose worker dies now waits and fails, unless `--min-copies` or `--allow-absent-workers` covers the loss.

**Tests.** `a_load_copies_the_file_of_a_holder_that_died_after_it_confirmed`, `no_job_commits_on_a_holder_that_has_stopped_however_often_it_has_asked`,
`an_attach_does_not_count_a_worker_that_is_lost_after_its_answer` and `an_attach_that_may_do_without_a_lost_worker_leaves_out_its_files_and_their_columns`.
