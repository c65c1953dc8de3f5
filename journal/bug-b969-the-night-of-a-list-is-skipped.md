# B969: dbt skips a night whose source is a list of files

**Found by** a model that tested the release binary.

**How it shows.** An append commits and its hook fails. The list of its source, `list:scans.json`, then gets the files of the next night. `dbt run` exits with 0, and adds no row.

**Cause.** `Note.new` knows a location only by `://` or `iceberg:`. So the inputs look unchanged, as those of B871 did.

**Fix.** It went with the rule of [B800](bug-b800-a-new-dbt-run-repeats-an-append.md), which compares rows. A second tester, a model, ran this scene again, and it no longer showed.

**Test.** None of its own. `test_an_input_in_quotes_may_have_changed` covers a changed input at a URL.
