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

**When a run takes an attempt up.** The first rule guessed, from the query's text and its inputs' versions, whether a new run would write the same rows, and dropped the note as the model ended.
Each guess had a hole: quoted inputs (B871), rebuilt inputs (B800), a column called `current_depot` (B966), a text that `is_incremental()` changes (B962), and runs that die before they write results (B960, B961).
The rule is now that **an attempt's records last until dbt has reported it, and in doubt the rows decide**.

- `dbt retry` continues an attempt if the note lists the invocation of the results that it retries, with the same variables and `--full-refresh`. A note lists its own run, the run whose results that found, and every retry since.
  A note from before those results is of an older night, and does not count.
- Any other run compares rows. A model that does not read its own table stores its rows before it writes them, under the attempt's token. If they are exactly those of the unreported attempt before it, it takes that up.
  So it does if the text and the inputs are surely the same: we first deleted that test, and sums of doubles were then appended twice (B980).
  A model with a filter on `this` needs no such record, and pays nothing.

To skip a night wrongly is worse than to repeat one on the user's order, so rows that differ at all are a new night. If another job has changed the table since, the run stops and says so.

**What remains.** A new `dbt run` repeats a blind append that dbt has reported as done, as in every warehouse, and one that has a column of `now()`. Pre-hooks run again unless a retry finds the write committed.

**A wrong turn.** At first each hook's id followed from its model and its text. A table's hook then attached to the last night's job. Steps now have names only under a note's token.

**The check.** `test_a_run_that_dies_after_any_change_is_made_good_by_the_next`.
