# B611: after `recover`, a repeat failed or miscounted

**Found by** an independent review by a model. The repeat of any append but the last exited with 2, and advised a new id. The last reported the whole table's rows, and a `DELETE` lost its `changed_rows`.

**Cause.** A manifest knew only its own job, and not what that had written.

**Fix.** The [lineage](lineage.md) has each job's counts, and a digest of its arguments. A repeat that matches has the catalog remember the job again. That also serves an append which the catalog has forgotten after 10,000 jobs. `lazyjoin job` knows an earlier append only as committed long ago until it has been repeated, since a manifest has no name but its hash.

**Cost.** That of the lineage. A manifest of an earlier release has none, until the table is next changed.

**Test.** `the_repeat_of_an_edit_succeeds_exactly_while_its_table_has_it`, and the case `a_repeat_after_a_recovery_reports_what_its_job_did`.
