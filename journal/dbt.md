# A dbt adapter

**The problem.** A model that tried to move a nightly pipeline to lazyjoin got "Could not find adapter type lazyjoin".

## The way in

| Option | Verdict |
|---|---|
| Speak PostgreSQL's protocol, and use its adapter | That adapter needs transactions, renames, views and `pg_catalog`. |
| A plugin of `dbt-duckdb` | The rows would pass through one machine. |
| A distribution of its own, `dbt-lazyjoin` | It would depend on the name `lazyjoin`, which is not ours on PyPI. |
| **An adapter in the Python package** | It calls `Client`, so it has no protocol, and gets job ids that make a retry safe. |

dbt's own materializations build a temporary table and rename it. Ours replace or change the table in one commit, straight from the model's query, so no row is written twice.
A dry run gives the query's columns, where dbt would look at the temporary table. `delete+insert` is one `MERGE`, whose source has each key once more as an order to delete.

The adapter reads only a statement's first words, to turn `CREATE TABLE AS` and `DROP TABLE` into calls. It does not split scripts: dbt's `sqlparse` takes `\'` for an escaped quote and our SQL does not, so text could have become a statement.
Seeds are uploaded as Parquet for the same reason.

## Views

A cluster has none, and `view` is dbt's default. A refusal would have failed every new project at its first model. We considered storing each view's text in a table and putting it before every statement as a `WITH`.
That takes parsing users' SQL in Python, and other clients would not see the view. So a view is stored as a table, and the log points to `ephemeral`, which costs nothing.

## A trap in `refresh`

Every other strategy wants a model that selects only new rows under `is_incremental()`. A refresh gives the table exactly the query's rows, so such a model would lose all its old ones on the second night.
The adapter therefore makes `is_incremental()` false for it.

## What dbt's suite found

- `SELECT 1` was refused, since every stage reads a table. dbt's unit tests and its check of a connection consist of such statements. They now read an attached list of no files.
- The catalog had no models: dbt takes a model's database from the keys that the credentials show, and ours left it out.
- An unqualified column in a predicate of `delete+insert` was ambiguous, so the source's columns now have other names.

Of its 231 cases, 171 pass and 60 do not apply. `dbt_tests/test_suite.py` finds the cases itself, and names each that does not apply, with its reason. Those still run, and must fail.
dbt 1.12 was not tried, since it fetches from GitHub as it is installed.

## What a second model found

It wrote its own projects, and got no wrong rows. Four things worked on a model's first night and not later, or not at all, and each now has a test:
`min_rows` on a merge (B457, now refused at once), a closing semicolon (B458), a list that was added or left out (B459), and a hook that began with `WITH` and changed a table (B460).

## What stands in the way

- A model cannot write a Delta or Iceberg table, though it can read one.
- Arrays, `ALTER TABLE` and views are what most of the cases lack that could apply.
- Each statement is a process and a job, so a data test takes about 0.3 s however small it is.
