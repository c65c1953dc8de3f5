# B422: at 640 TB, passes for each event stuck the leader

**Found by** `simulate standins --workers 2000 --gigabytes 640000 --speed 10 --kill-at 0.1,0.5`, and a profile of the leader.

| When | What took the time | Fix |
|---|---|---|
| Workers reconnected. | Each one's return went through all 1.25 million splits. The leader fell silent, so more workers left and returned. | A worker has a list of the splits that it has touched. |
| Workers were late after a failover. | Tens of thousands of copies were wanted, and each accepted segment looked up all of them in the ledger. | The review lists them by holder. |

In both cases the leader's thread was stuck for over 30 s and it gave up the lead, and its successor did the same.

**No test guards either,** since only the time differs. [The run](four-thousand-workers.md#640-tb-on-2000-workers) now commits.
