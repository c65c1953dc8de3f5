# B752: after `recover`, the repeat of a write to Delta or Iceberg advised a new id

**Found by** a model that tested the release binary.

**How it showed.** An append had committed, and its input then gained a row. After a recovery its repeat exited with 2, said that the job had "other arguments or files", and advised another `--job-id`, which would append twice. With no recovery it exits with 0 and a warning, as the guarantees say.

**Cause.** No manifest tells of a job into a store, so the repeat is a new job that looks in its table. The receipt there had one hash of both the arguments and the inputs.

**Fix.** The table also keeps a hash of the arguments and the cluster's id, which outlasts a recovery. A repeat that has the same one is that cluster's own job, and gets its commit with the warning.
On another cluster or with none, the same names stand for other tables, so other inputs are still refused.

| Option | Verdict |
|---|---|
| Have the workers record the id as spent | The repeat would exit with 2 even if nothing had changed, where it now reports its commit. |
| Compare only the arguments | Two clusters that both call a table `arrivals` would take each other's commits for their own. |

**What is left.** An earlier release's receipt has no such hash, so the repeat of its job is refused as before.

**Cost.** Up to 18 characters in a receipt, and one stored command by which the catalog knows its cluster's id. An earlier release that repeats such a job reports no matches of the right table.

**Test.** `a_repeat_into_delta_reports_its_commit_after_a_recovery_and_a_change_of_input` in `cases_recovery.py`.
