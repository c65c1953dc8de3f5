# What the audit missed, and how it now finds it

[The audit](../testing/audit/README.md) passed 48ea14f5, in which independent testing then found 70 bugs. A model that wrote none of the engine added two rounds.

| Bug | Why it was missed | What shows it now |
|---|---|---|
| B24, B25 | Copies were counted only after a round had settled, when repairs had hidden the gap. A dead worker's disk counted too. | `deaths_at_a_commit` watches the disks during a job, and counts only the living. |
| B28 | Each refresh had its table to itself. | In `rival_clients`, all that is seen must fit one order of writes, each with a right to the table. |
| B38 | The steady clients joined only attached names, and a reused id seldom overlapped its first command. | Rivals share an id and list URLs with different filters. |
| B39 | A replaced input always had the same columns. | Inputs change their types and columns during each bout. |

## Design

The finders' scripts each hold one known request. The audit must not know where the window is, so a client *stutters*: it runs for a few milliseconds between stops of up to half a second. That widens every gap between two of its requests.

No client can see the moment of a commit, and a holder may rightly die between that and the reply. So the check of copies asks whether *any* moment fits, from when each copy landed and each worker died.

Two first tries were too weak. With fast links, a lost copy was made again before a second worker could die, and no load showed B24. The workers' uplinks now have 1 Mbit/s.
With four types of column, B39 showed nine times in 1,027 commands, but only as a false refusal. Wrong values need a cast of the side that changes, so there are now four scales of decimal.

## Runs

Each had `--small`. The bugs were named by reading each violation. Commit 2ff9d92c has their fixes.

| Binary | Round | Seed | Minutes | Judged | Violations |
|---|---|--:|--:|---|---|
| 48ea14f5 | `deaths_at_a_commit` | 5824 | 5.2 | 13 commits | 2 of B24, 4 of B25 |
| 2ff9d92c | the same | 5824 | 5.3 | 9 commits | none |
| 48ea14f5 | `rival_clients` | 5837 | 7.2 | 703 commands | 3 of B28; of B39, 3 wrong results and 3 false refusals; of B38, 1 false refusal |
| 2ff9d92c | the same | 5837 | 6.2 | 560 commands | none |
| 48ea14f5 | three drafts of that round | 5819, 5831 | 15.0 | 1,370 commands | among others, one wrong count of B38 in each run |
| 69bf38eb | a draft, with `--s3` | 5833 | 9.6 | 235 commands | none |
| 69bf38eb | drafts of both | 5822 | 9.4 | 550 commands, 8 commits | 2 of B160, below |
| 69bf38eb | both | 5836 | 8.2 | 379 commands, 6 commits | none |
| 69bf38eb | seven older rounds, with clock jumps | 5842 | 7.0 | 3,595 replies | none |

B38 shows about once in 500 commands, so a short run can miss it. No node is struck during a bout, the only other writer is `deltalake`, and `deaths_at_a_commit` refreshes only inputs that have not changed.

## B160: a job id is not bound to `--replace`

Two commands with one id both exited with 0, though only one had `--replace`. And once a join into a Delta or Iceberg table has been told to pass `--replace`, the same id with that flag is told so again. 48ea14f5 does both too.
`has_arguments_of` left the flag out. It [is fixed](bug-b160-an-id-is-not-bound-to-replace.md), and the audit reports it again.

## Following the guarantees

- **A clock that leaps forward by 4 s** is a restart of that node, at that instant. One that goes back still excuses nothing.
- **A cancel may exit with 3,** but only for a Delta or Iceberg job that had shown no progress and no outcome. That job must never commit. In seed 5802, on 86496c16, the older checks raised 15 false alarms of P21, P37 and P43.
- **A job that awaits its command** may be running at the end only if it writes a log, and a majority has restarted since its last command. It is then repeated, and must end. Only doctored records are known to have reached this.
- **A bare majority's need for witnesses, and the failure of a job with no client after a majority's restart,** got no new excuse. The audit already excuses a troubled majority, and troubled workers in two racks. It runs no lone coordinator.

## Two false alarms

- **P27, in seed 5801.** An export of a refreshed table wrote a file anew, with the very bytes of another join's file, which had one copy so far. Copies of that table now count only under its own version.
- **P87, in seed 5802,** was the [mistake of seed 300419](audits.md) again. The files of a job that is cancelled by force as it publishes [are kept](../docs/reference/s3.md#output), and the check now believes the `cancel` that says so.

[Another entry](review-of-widened-oracles.md) narrows what P38 excuses.
