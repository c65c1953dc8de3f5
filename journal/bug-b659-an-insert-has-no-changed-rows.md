# B659: an `INSERT` reported no `changed_rows`

It was found by an independent review by a model. The key was missing from the JSON of every `INSERT`.

**The cause.** The summary takes it from the stage of changes, which an `INSERT` lacks.

**The fix.** An `INSERT` writes only its new rows, so the client reports those. That holds for a repeat too, and costs nothing.

**The test** is `an_insert_reports_its_changed_rows`.
