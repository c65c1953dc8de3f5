# B871: a new night was taken for a repeat, and its rows were left out

**Found by** a model that tested the fixes of the dbt adapter, before their release. An append read `FROM 'news'`, and its hook failed. The next night's `dbt run` said "rows were written by an earlier run" and succeeded, though `news` had other rows.

**Cause.** The note's inputs were the tables named outside quotes, and a location was known by its `://`. So a table in quotes always looked unchanged. By the code, so did an `iceberg:` location.

**Fix.** A text counts as a table's name too, and one that begins with `iceberg:` as a location.

**Test.** `test_an_input_in_quotes_may_have_changed`.
