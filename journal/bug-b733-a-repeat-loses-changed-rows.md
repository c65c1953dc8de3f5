# B733: a repeat that found its commit reported no `changed_rows`

**Found by** a model that tested the release binary.

**How it showed.** With no cluster, a `DELETE` on a Delta table reported 7 changed rows. Its repeat exited with 0, and had no such count. A `MERGE` into an Iceberg table did the same.

**Cause.** The receipt in the table did not keep that count.

**Fix.** It lies beside the counts of matches, in one text that both formats share. An earlier release's commit still has none.

**Cost.** A few characters in each receipt, and one stored field.

**Tests.** The case `a_repeat_that_finds_its_commit_in_the_table_reports_its_changed_rows`, and `a_receipt_is_read_with_as_many_details_as_its_release_wrote`.
