# B609: a committed append ran again after a change of all workers

**Found by** an independent review by a model. After 10,000 replacements, new workers and a recovery, the repeat of the cluster's first append added its rows again.

**Cause.** The records that a new worker takes over were cut at 20,000 for all kinds together. Each replacement takes two, and the chosen ids came last.

**Fix.** Each kind has its own bound. An append that its table still contains is in that table's [lineage](lineage.md) as well.

**Cost.** A new worker may take over about four times as many empty files.

**Test.** `a_new_worker_gets_the_chosen_names_however_many_versions_have_ended` in `catalog/tests/names.rs`, and the long case `an_append_runs_once_after_many_other_jobs_and_a_change_of_all_workers`.
