# B683: `dbt retry` after a failed hook added the rows again

**Found by** an independent review by a model. Four models' hooks updated one table, and three failed each other. Their rows were in, so the retry doubled them.

**Cause.** A statement that lost to a rival was not run again. And a retry could not tell that a model's write had committed.

**Fix.** A loser runs again under a new id, up to 64 times. A model that adds rows stores a note before its write, and drops it after its last hook. A retry finds the note, and runs only the hooks after the last that committed.
[The design](taking-over-a-dbt-run.md) says when a run counts as a retry. The promise was not narrowed.

**Cost.** A small load and a drop for each model that appends or merges.

**Tests.** The three on hooks in `python/dbt_tests/test_faults.py`.
