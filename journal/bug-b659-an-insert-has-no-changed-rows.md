# B659: an `INSERT` reports no `changed_rows`

**This bug is open.** It was found by an independent review by a model.

**How it shows.** The key is missing from the JSON of every `INSERT`.

**The cause.** The summary takes it from the stage of changes, which an `INSERT` lacks.

**The test** is `an_insert_reports_its_changed_rows` in `cases_edits.py`, which is expected to fail.
