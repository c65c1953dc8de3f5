# B673: a CTE hid the table of `this`, `ref` or `source`

**Found by** an independent review by a model. A model `deliveries` began `with deliveries as`, so its filter on `this` read the CTE, and it stayed at 50 of 150 rows.

**Cause.** A relation of the schema `main` was written with no schema. The SQL has no other name for it, since `main.scans` is another table.

**Fix.** Each relation is written with its schema, and the adapter passes `--table main.scans=scans`. So `{{ target.schema }}.audit` in a hook is now the `audit` of `ref` too.
The SQL takes no `schema.table.column`, so a table that qualifies a column is sent as the one word `"main.scans"`. That also mends `{{ this }}.night` in other schemas.

| Option | Verdict |
|---|---|
| Write it as a location, `'scans'` | No CTE hides that, but it breaks the usual `values ('{{ this }}')` of a hook. |
| Drop the schema before a column | In a subquery the column would belong to the CTE again. |

**Cost.** Compiled SQL of the schema `main` needs that flag to run in `lazyjoin sql`. A table that a hook made as `main.audit` must be copied to `audit`.

**Tests.** The first two of `python/dbt_tests/test_names.py`.
