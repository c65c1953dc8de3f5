# Taking over a dbt run

**Problem.** dbt assumes a warehouse that rolls a dead session back, with its hooks. Here a job outlives its client, and each hook commits by itself. So a second run could race with the first (B672), or repeat its write (B683).
A repeat is harmless for a table, and for a model that filters by `this`. A *blind* append, such as `where night = 2`, doubles its rows. Yet the same text on the next night must add rows.

**Where to look for earlier jobs.** The materialization is too late, since `is_incremental()` and `run_query` read the table while dbt compiles. The start of the run is too early, since the adapter does not know the selection, and would cancel other runs' models.
So it is `connection_named`, which dbt calls for each node before it compiles.

**Cancel or wait.** A mended model must not wait for the endless query that it replaces, so the model's own jobs are cancelled. Another model's hook, or another program, is awaited.

| How to know that the rows are in | Verdict |
|---|---|
| `job_id_for` with the model's name | Tomorrow's run would attach to today's commit. |
| An id from the query and its inputs | A second, deliberate run of an unchanged append would add nothing. |
| An id from dbt's invocation | A retry knows only the invocation before it, so the second retry loses track. A killed run writes no results at all. |
| A file in `target/` | A scheduler's next try is often on another machine. |
| Undo the write when a hook fails | There is no time travel, and a copy of the table each night costs too much. |
| A note on the cluster, from before the write until after the hooks | Chosen. The ids of the write and the hooks follow from its token, so the cluster's own record says what has committed. |

**When a run takes a note up.** `dbt retry` does if the note is of the invocation that it retries, with the same variables. Each retry adds its own invocation to the note before anything can fail.
Any run does if the query's text and the versions of the tables that it names are the same, since it would then write the same rows. A pre-hook, the clock or a location may give other rows, so they rule that out.
To skip a night wrongly is worse than to repeat one on the user's order, so each doubt counts as a new night. If another job has changed the table since, the run stops and says so.

**What remains.** A new `dbt run` repeats a blind append whose model had finished, or whose inputs were rebuilt or attached again. The first is so in every warehouse, and the second is B800. Pre-hooks run again if the write had not committed.

**A wrong turn.** At first each hook's id followed from its model and its text. A table's hook then attached to the last night's job. Steps now have names only under a note's token.

**The check.** `test_a_run_that_dies_after_any_change_is_made_good_by_the_next`.
