# B676: a model that failed had already dropped a column

**Found by** an independent review by a model. One night's file lacked `kg` and had a bad id. The model failed, and `kg` was gone from the table.

**Cause.** Changes of columns were committed on the strength of a dry run, before the query ran.

**Fix.** The strategy runs on a copy with the new columns, and one commit replaces the table by that. It fails if the table has changed meanwhile.

| Option | Verdict |
|---|---|
| Stage the rows first, as dbt does | A merge that meets a key twice still fails after the rewrite. |
| Add columns, write, and drop columns last | A failure leaves an added column, and a change of type can lose values before the rows are in. |
| One `UNION` of old and new rows | It serves only appends, and `min_rows` would count the old rows. |
| A copy | Chosen. Its name has the table's version, so a later run can tell a dead run's copy from one that may yet be published. |

**Cost.** Such a night writes the table twice, where it wrote it once for each step, and needs room for one more copy. Other nights cost the same.

**Tests.** `test_a_model_that_fails_keeps_its_columns`, and `merge_with_other_columns` in `test_faults.py`.
