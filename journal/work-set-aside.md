# The work that was set aside

After 48ea14f5 there was a further round of features and speed work, which never landed since its CI [ran out of disk](small-ci.md). Independent testing then showed about 70 bugs in 48ea14f5.
Fixing those on top of 10,000 unreleased lines would have meant showing each bug again, so the product went back to 48ea14f5, and took only the bug fixes.

[runs/after-48ea14f5.patch](runs/after-48ea14f5.patch) has all of that work's text, with its journal entries. It applies to 48ea14f5, and not to later commits. Its golden bytes and its archives of stopped clusters are left out, since [they are generated](../docs/development/formats.md).

| Not in the product | Its entry in the patch |
|---|---|
| Probes, for refreshes whose changed keys fit in no worker. [Maps](maps-and-lists.md) took their place. | `many-changed-keys.md` |
| Fewer passes over a row, and aligned writes | `passes-of-a-row.md` |
| Fewer round trips to a store, and faster checkpoints | `round-trips-to-a-store.md`, `long-delta-logs.md` |
| Larger tasks, and a larger share of their memory, for partial aggregates. A review listed the shares as a fix that was not taken, but their entry gives only speed as the reason. | `queries.md` |
| More forms of SQL | `queries-review.md` |
| The chaos run's faults in the audit | `one-rig.md` |
| Its figures, and a shorter manual | `benchmarks-of-release-0-2.md`, `rare-cases.md`, `exact-limits.md` |

The shorter manual was not taken, since it moved limits that still hold into the journal. Its sentences that the old manual lacks were read for corrections.

## What its audits left

[The audits](audits.md#commit-5fcc8329-which-was-set-aside) have the runs. Their records were not kept, so only their descriptions could be read.

| Violations | What they are |
|---|---|
| K66: two, K67: two, K68: two | The known issue N4. |
| K66: one | [A join ended just after a drain](bug-k66-a-join-ends-with-a-drain.md). |
| K67: one | A load that was cut off named its client, and no machine. The client was what it lacked. |
| K67: two | A cancelled Spark insert into Delta had committed. |
| K68: four | The audit's own reader timed out, or had no thread. |
| K68: one | [A command aborts if it cannot start a thread](bug-k68-no-threads-left.md). |
