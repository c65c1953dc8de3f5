# B86: an urgent join waited for the memory of a low one

**Found by** a model that tested the core. An urgent statement of 4 s did not begin until a low one had ended. Both had a lookup. Four low joins with smaller lookups shut out an urgent one in the same way.

**Cause.** A lookup cannot be spilled, so only one heavy join is open at a time, and only four that are not light. Priority decided only among the joins that were open.

| Option | Verdict |
|---|---|
| Open the urgent one as well | It breaks the bound on memory. |
| Start waiting joins by urgency | The one that is open is still waited for. |
| Have workers unload a held join's lookups | It keeps the runs, but does nothing for wide joins or long lists of splits, and needs a new order. |
| **Close the less urgent join** | The only one built. A ledger with no runs is a state that recovery already handles. |

**Fix.** `leader/jobs/displacing.rs` chooses the least urgent and youngest joins that are in the way. They are closed only if the urgent one can then start. A new leader opens every join that had begun, so the choice is also made at each review.

**Cost.** A displaced join loses its runs and its tasks under way. So that it cannot starve, after eight times with no new segment it stays until it has one, and an urgent join waits for that long. Merging is not displaced.

**Tests.** Three in `leader/tests/scripted/heavy_joins.rs`. On real processes, the first case's urgent statement now began within 1 s.
