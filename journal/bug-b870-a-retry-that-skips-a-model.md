# B870: after a retry that skipped a model, the next added its rows again

**Found by** a model that tested the fixes of the dbt adapter, before their release. A model with `now()` committed its rows, and its hook failed. Under `--fail-fast`, the first `dbt retry` stopped at another model. The second left the row there twice.

**Cause.** A retry knows only the invocation before it. Each added itself to a model's note when it reached that model, so one that skipped the model broke the chain.

**Fix.** A retry adds itself to all notes of the retried run at its first connection. A failure there ends it before it writes results, so the next retry still knows the earlier run.

**Cost.** A retry lists the tables once more, and reads each note.

**Test.** `test_a_retry_that_skips_a_model_keeps_its_rows_known`.
