# The audits

The newest come first, and each section describes the commits that it names. Every auditor and reviewer was a model that had written none of the code in question.

## Release 0.2: commits b5807d6c, 88113597 and 78207c0c

**No row was wrong, nothing that was confirmed was lost, and no commit was misreported. But the audit did not pass:** it has eight violations, and four are one stall that is not explained, B533.
Two fixes came while the hour's record ran, so it is not of the last engine. 88113597 adds B522, and 78207c0c adds B519 and is the last. Each has a shorter record of its own.
All are release builds on fresh seeds, run once, at a load of 45 to 330 on 32 cores. The first build calls itself af5c619e, since the stamp of an earlier one was cached.

| Commit | Runs | Minutes, summed over clusters | Rounds | Requests | Faults | Reads against DuckDB | Violations |
|---|---|--:|--:|--:|--:|--:|---|
| b5807d6c | nine, of `testing/audit/release`, in 64 minutes | 181 | 147 | 78,504 | 1,099 | 11,714 | P21, P36, P38, P76 |
| 88113597 | six | 64 | 53 | 25,253 | 433 | 3,827 | |
| 78207c0c | one, in S3, with races into Delta and an Iceberg catalog | 31 | 16 | 9,033 | 182 | 967 | 3 of P39, 1 of P21 |

Four of the six runs of 88113597 were ended early to relieve the machine. What they recorded was judged, but they have no closing checks and so no verdict. They had the slow, full and rotting disks.
The hour had 79 kinds of round and 50 of fault, and judged 116 promises. It had refreshes, appends, merges, readers over S3, replicated and moved files, 14 recoveries, and 7 slow disks. It did not draw `one_rack_left`, so it says nothing of N4.
No run played `temporary_replicas`, or filled a disk beside a slow one's replicas, so only B522's own tests show that fix. None has vended credentials or a second store, which B512 and B519 concern.

### The violations

No check was changed, so each can come back.

- **P76, seed 454910765.** Two temporary listings, `FOLDER#JOB`, stayed in `tables` all through the 60 s that the check waits for manifests. Such a listing has none by design, and outlives a killed command by 80 s here. The leader dropped both 10 s later.
- **P38, seed 983993652.** An append to an Iceberg table took 27.7 s, and ended 1.6 s after an ephemeral worker's lossy link was mended. Its rows were joined in 7.9 s, and its metadata file was written 5 s before the mending.
  The store cut six requests about its table short, and three other workers were paused or killed. One gap of 5.6 s is unexplained, since the logs do not say who was asked. The rows were right.
- **P36, seed 611354290, is the audit's own.** An errand put a note in a table's folder, which rightly kept the folder through the drop. It then removed the note and left the empty folder.
- **P21, seed 716729919.** A load exited with 1 on full disks, and `job` later called it `cancelled`, not `failed`. A client that cannot upload cancels its own job, to prove that nothing is published. Nothing was, but the two answers name different causes.
- **B533, which is open: P39 and P21, seed 238686436.** Three refreshes into S3 were still waiting after 240 s, with a stall timeout of 20 s. Coordinators were killed 22 times meanwhile, mostly all three at once, and each leader had 2 to 17 s.
  The jobs showed no progress for three minutes. They failed explicitly once the kills had stopped, and new joins then committed. Time with no leader does not count, but the guarantees carry a standstill from leader to leader.
  Workers dropped four requests for lack of room for metadata, which no other record here has. So lost leaders' requests may pile up, but that is a guess. It is not known whether B519, B532 or older code is the cause.

### Trials by hand

| What | Build | Outcome |
|---|---|---|
| B486: an only holder is killed or paused, and then one disk after another turns slow | b5807d6c | With a stall timeout of 30 s, two joins and a refresh failed 28 to 30 s after their last copy, and one whose leader was killed after 43 s. One whose holder returned had the right rows. |
| B521: a rack has only two slow disks, which hold 0.6 to 4.5 MB each | 88113597 | All 24 loads, refreshes and appends committed the right rows. The longest took 75 s. |
| The procedure for a recovery, with empty and old coordinators, an `init` by mistake, and an absent and a blank worker | 88113597 | Every table came back whole. The page suggested `--delete-leftovers` with `--dry-run`, which is refused, and lacked the message that clients get. |
| The procedures for keys, beside 77 joins | 88113597 | No join failed. But the page left the operator with a revoked key, used one folder for two purposes, lost `s3-ca.key` with the old authority, and stopped workers that `keys s3` may need. |

The first two were not run without their fixes, so they may not reach those paths. Both pages are corrected, and the new steps for keys were followed. P216 to P224 are promises of the documents that the list lacked.

### Tests that were reviewed

| Change | Verdict |
|---|---|
| The oracle of readings (B487) | As strict. On 200 new seeds, leaders were planted that count a link's reading as four times as long, count it as new, or allow twice the passes. The new oracle failed 15, 24 and 25 seeds, and the old 14, 24 and 26. Neither failed the true leader. |
| The trial of few files (fa2815e0) | Its assertions are stricter. On two workers it no longer sees which of three holders an edit keeps. |
| Jobs named `listing-` in the audit (af82084f) | Accepted. They have no submission to compare, and their outcomes are still checked. |
| The stand-in's quick 404, the nightly script's attach, and the tests of B512 to B519 | As strict. No assertion was changed or removed. |

## Commit af5c619e, and the first fixes after it

**No recorded row was wrong, and no commit was forgotten. But trials of `attach --replicate` beside the record lost rows in two ways, B530 and B531, and one exit code was needlessly 3, B532.** All three are fixed.
The runs used a release build, on a machine whose load was 50 to 300.

| Seed | Build | Minutes | Rounds | Requests | Faults | Violations |
|---|---|--:|--:|--:|--:|---|
| 81011 | af5c619e | 24.5 | 16 | 13,870 | 81 | |
| 81013, with readers over S3 | af5c619e | 19.7 | 22 | 9,922 | 150 | |
| 81014, rivals in S3 | af5c619e | 13.2 | 1 | 3,504 | 47 | 1 of B532, and 2 late losers |
| 81016, the same | af5c619e | 8.7 | 1 | 2,641 | 46 | 2 of B532 |
| eight seeds of `testing/audit/release` | af5c619e | 105 | 84 | 43,797 | 790 | 4 of B532, 2 late losers, and 2 of [N4](bug-n4-too-few-witnesses.md) in `one_rack_left` |
| 81018, rivals in S3 | fe03596b | 11.1 | 1 | 3,339 | 43 | |

**B532 is the exit code 3 of seed 71031, as far as that can be told without its logs.** A log of every request to the store showed the look in the table waiting behind other tables, for a worker's one turn on metadata.
It then needed eleven requests in a row, of which 15% were slow. Looks now have a line of their own.
The *late losers* are joins that advanced for 54 to 65 s in the same rounds, and then lost to a rival. The check allows a failure 50 s and a success 90 s. It was left as it is, so they can come back on a busy machine.

One record could not be judged at first: a recovery had restored the listing of a killed `sql`, which no client had submitted. The check now passes over such a job.

### What the audit gained

| Round | What it reaches | Shown to fail by |
|---|---|---|
| `deaths_in_each_step` | the leader or a worker dies at the start, in each stage, at the links, at the manifest and at the end of a refresh, an append and a `MERGE`. The witnessing is too short, and is seldom hit | it has no check of its own |
| `rot_before_commits` | bits flip in the files that those jobs keep, and no file's time changes | `--trust-reads-within`: 2 violations of P196 |
| `restored_inputs` | four kinds of new disk under a replicated table | af5c619e: 5 violations of P194 |
| `changes_on_bad_disks` | refreshes, statements and readers over S3, beside a slow disk and a rotting one | it has no check of its own |
| `packed_copies` | 105 and 139 copies that were really packed. The other rounds have no long pages of decimal doubles | it has no check of its own |
| the errand `rewritten_in_place` | P195 | a write through mapped memory, after which the read fails |

The tables of `edits` were too small for deletion vectors. Half of them are now large enough.

### Attempts to break earlier fixes

| Fix | Trials | Outcome |
|---|---|---|
| B377 to B380 | 17 kinds of new, hidden or restored disk | Five lost rows, which are B530 and B531. After their fix, 29 kinds were tried. A folder that is moved away under a running worker, and gets one older file back, still passes for a table that was written anew. |
| B381 | five restarts on an earlier cluster's disks, with one and three coordinators | Each waited, and named the worker. |
| B382 to B384 | 48 meetings of two writers on a placeholder, and four statements that read one | No row was lost or hidden. |
| An Iceberg refresh that gains a column | 45 nights with added, widened, dropped and reordered columns | No wrong row. A struct that gains a field is refused, which Delta follows. |

### Tests that were reviewed

| Change | Verdict |
|---|---|
| The trial of few files | It was looser: one copy of each file was enough, and up to 4,096 rows could be written. To demand both copies failed in two of four runs on three workers, with third copies listed, as when a disk seems slow. It now runs on two workers, demands both, and changes rows of the largest file, so that none may be written again. |
| `old_files_expire_with_no_flag…` | As strict. Only its wait changed, and the owner gets a managed copy only once the leader knows of the loss. |
| The lighter keys of `untidy.py` | Looser. A quarter of its seeds have the heavy table again. |
| `SELECT 1`, `MERGE` and `--append`, which are no longer refused | As strict. Each is now compared with DuckDB, and the refusals of other statements and flags are still tested. |
| The simulator's oracle of readings | Looser than the code by one slow answer, and left so. A version that allowed for that only after two repeated confirmations failed 30 of 4,500 seeds, but a reading of one batch is a confirmation too, and looks the same from outside. With the allowance taken out of both the oracle and the leader, no reading was too old in 1,900 seeds. |
| The simulator's allowances for moves and first readings | Looser, but each counts once for a file and a host, and a missing copy is caught as before. |

## Commits 80a5c7b5 and 0f16692f, and the fixes after them

**No row was wrong, and nothing that was confirmed was lost. Two exit codes were wrong:** [B480](bug-b480-a-look-that-was-cut-short.md) and [B481](bug-b481-a-repeat-beside-unmounted-inputs.md).
The runs used a build for tests, under a load of up to 270. They played only some kinds of round, and `edits` for the first time. The auditor had written none of the engine, but for the fixes of B377 to B384 and of those two.

| Seed | Build | Minutes | Rounds | Requests | Faults | Violations |
|---|---|--:|--:|--:|--:|---|
| 71011 | 80a5c7b5 | 20.4 | 27 | 8,332 | 129 | |
| 71012, with S3 | 80a5c7b5 | 19.8 | 7 | 6,408 | 128 | 11 of B480 |
| 71013 | 80a5c7b5 | 19.1 | 28 | 6,849 | 87 | |
| 71014 | 80a5c7b5 | 19.7 | 26 | 7,741 | 165 | 2, from one request, of B481 |
| 71015 | 80a5c7b5 | 21.2 | 13 | 14,165 | 86 | |
| 71021 | 0f16692f | 12.2 | 13 | 4,689 | 102 | |
| 71022, with readers over S3 | 0f16692f | 12.0 | 13 | 7,329 | 118 | |
| 71023 | 0f16692f | 13.2 | 17 | 5,193 | 96 | |
| 71031, with S3, stopped early | B480 fixed for conflicts only | 8.9 | 1 | 2,279 | 34 | 2 failed checks of B480, and 1 look of 10 s |
| 71032 | the same | 4.8 | 5 | 2,119 | 49 | |
| 71041 | both fixed | 3.1 | 8 | 2,380 | 18 | |

In seed 71031 one command that had lost to a rival got its whole 10 s, had no answer, and exited with 3. The guarantees allow that, and the check of rivals does not. Why the look took so long is not known, and the check was left as it is.
`rival_clients` was not run again with slow answers after B480's fix had been widened to failed checks. P191 to P207 were added to the list of promises, which marks those that no round checks.

## Commit 5fcc8329, which was set aside

**No row was wrong, and nothing that was confirmed was lost. But the record is not clean: the auditor ran too many clusters at once, and the machine had no threads left for about 25 s of each run's second minute.**
That caused 181 of the 188 violations, and five runs were cut short. The runs used a build for tests, under a load of up to 230. They finished 85 of the 93 kinds of round.

| Seed | S3 | Stable workers | Minutes | Rounds | Requests | Faults | Violations that name the lack of threads | Others |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 420101 | no | 10 | 13.3 | 13 | 5,532 | 19 | 12 | 2 |
| 420102 | yes | 10 | 16.6 | 11 | 7,400 | 27 | 7 | 0 |
| 420103 | no | 3 | 13.1 | 29 | 4,036 | 94 | 11 | 0 |
| 420104 | no | 5 | 13.0 | 18 | 3,156 | 42 | 7 | 1 |
| 420105 | no | 5 | 13.4 | 14 | 5,109 | 62 | 15 | 0 |
| 420106 | no | 3 | 13.3 | 28 | 5,511 | 99 | 0 | 0 |
| 420107 | no | 5 | 15.0 | 1 | 6,048 | 2 | 8 | 0 |
| 420108 | no | 3 | 3.3 | 1 | 892 | 2 | 9 | 0 |
| 420109 | yes | 4 | 15.1 | 12 | 4,150 | 102 | 9 | 0 |
| 420110 | yes | 3 | 14.1 | 20 | 3,682 | 88 | 0 | 0 |
| 420111 | no | 10 | 14.4 | 9 | 6,020 | 114 | 8 | 0 |
| 420112 | yes | 5 | 13.9 | 4 | 3,108 | 144 | 2 | 0 |
| 420113, cut short | no | 3 | 1.1 | 2 | 483 | 6 | 0 | 0 |
| 420114 | no | 5 | 13.1 | 25 | 4,430 | 42 | 0 | 0 |
| 420115, cut short | no | 10 | 1.4 | 2 | 589 | 5 | 13 | 0 |
| 420116 | yes | 4 | 15.0 | 5 | 4,677 | 63 | 5 | 0 |
| 420117 | no | 40 | 14.7 | 3 | 1,030 | 19 | 1 | 0 |
| 420118 | no | 5 | 17.0 | 2 | 7,879 | 1 | 7 | 0 |
| 420119 | no | 3 | 15.0 | 5 | 5,850 | 186 | 11 | 0 |
| 420120, cut short | no | 4 | 1.4 | 2 | 417 | 9 | 4 | 0 |
| 420121 | yes | 4 | 16.6 | 2 | 4,142 | 144 | 7 | 3 |
| 420122 | yes | 5 | 14.8 | 3 | 3,886 | 4 | 6 | 0 |
| 420123 | no | 4 | 14.8 | 12 | 5,284 | 163 | 6 | 0 |
| 420124, cut short | no | 5 | 3.8 | 2 | 1,450 | 43 | 16 | 1 |
| 420125, cut short | no | 3 | 1.4 | 1 | 174 | 3 | 11 | 0 |
| 420126 | yes | 4 | 16.7 | 5 | 4,220 | 134 | 6 | 0 |
| all | | | 305.5 | 231 | 99,155 | 1,617 | 181 | 7 |

In all, 12,576 reads, 524 reads of refreshed tables and 1,414 Delta and Iceberg versions were compared with DuckDB. The Spark plugin ran 32 joins, and 8 executors, 8 workers and 12 coordinators were killed inside Spark.
The 181 were sorted out by their text, and not read one by one. They show that a command which cannot start a thread ends with an undocumented exit code. These are the other seven:

- **P89 and P91, in seed 420101,** are [N4](bug-n4-too-few-witnesses.md).
- **Three of P179, in seed 420121.** The audit's own reader timed out on its S3 server, and got no rows.
- **P125, in seed 420104.** The audit's own reader had no thread for an Iceberg version, and could read it later.
- **P59, in seed 420124.** A Python task's command panicked, during the same 25 s.

Four short runs, with seeds 420201 to 420204, then played seven of the eight missing rounds, and refreshes, with no violation. `two_lost_disks` was not played.
Seeds 420120, 420121 and 420204 set `LAZYJOIN_TEST_SET_BYTES`, but nothing was checked to show that they took [the path for many changed keys](work-set-aside.md).
In a short history that ran beside these, a worker panicked in `wire/src/options.rs` while threads were lacking, and a node ended by itself. That was not looked into, and may break P198.

Nineteen more runs, with seeds 430101 to 430119, were killed by mistake after 119 minutes in all, so they lack the closing checks. They show N4 twice, and one violation of P38 that is **not explained**:
in seed 430118 a join into Iceberg took 22 s, and ended 0.3 s after an ephemeral worker's drain did.

A last set, with seeds from 440101, had 19 runs that reached their report: 164 minutes, 72,828 requests and 7 violations. Two are N4. One, of P40 in seed 440106, is a cut-off load whose error names the client but no machine.
Two, of P155 and P156 in seed 440116, have one cause: Spark reported an insert into Delta as cancelled, and the table had its rows. [Spark alone does the same](bug-k67-a-cancelled-insert-had-committed.md).

## Commit 48ea14f5

**No row was wrong, and nothing that was confirmed was lost.** Nine runs, with seeds 410101 to 410109, took 154 minutes and made 65,077 requests. They drew from the kinds of round that are older than statements and refreshes.
The six violations, three each of P89 and P91, are N4.

- **The rounds that came [from the chaos run](work-set-aside.md) found one bug, since fixed.** An attach with `--min-copies 2` exited with 2 because one worker's disk failed for 3 s.
- **The last change to the check of P38 was too lax.** It excused any join that said it was held. A more urgent one must now have been running, and a client's is judged instead.
- **The mending of P39 and P40 is as strict as before. That of P36 was not,** since it dropped an alias without judging it. Each alias must now be a version that was current at the loss.

## Commits 8242f422 to ba6c4033

**No row was wrong, and nothing that was confirmed was lost. One job failed under a store's rate limit, and one neither committed nor failed while the coordinators kept restarting.**
These are the first runs with statements, refreshes, ephemeral workers, priorities and a rate limit. They used builds for tests, side by side on a machine with a load of 100 to 400, and played 39 of the 68 kinds of round.

| Commit | Seed | S3 | Stable workers | Minutes | Rounds | Requests | Faults | Violations |
|---|---|---|--:|--:|--:|--:|--:|---|
| 8242f422 | 9101 | no | 3 | 2.5 | 6 | 2,023 | 32 | none |
| 8242f422 | 9103 | yes | 3 | 6.0 | 2 | 2,078 | 71 | none |
| 8242f422 | 9104 | no | 3 | 3.0 | 1 | 1,656 | 45 | none |
| 8242f422 | 9106 | yes | 5 | 1.1 | 1 | 508 | 12 | none |
| 8242f422 | 9107 | yes | 4 | 14.4 | 31 | 4,826 | 103 | none |
| 8242f422 | 9109 | yes | 4 | 13.5 | 12 | 5,261 | 149 | none |
| 8242f422 | 9110 | no | 5 | 12.7 | 23 | 4,243 | 58 | none |
| 8242f422 | 9112 | no | 10 | 9.4 | 12 | 7,154 | 77 | none |
| 8242f422 | 9113 | yes | 5 | 6.7 | 3 | 2,126 | 3 | none |
| 8242f422 | 9115 | no | 4 | 5.5 | 3 | 2,103 | 52 | 1 of P38 |
| 8242f422 | 9116 | yes | 3 | 10.1 | 8 | 3,994 | 113 | none |
| 8242f422 | 9118 | no | 5 | 8.8 | 19 | 5,796 | 73 | none |
| 8242f422 | 9119 | yes | 5 | 8.1 | 2 | 2,698 | 88 | none |
| 8242f422 | 9121 | yes | 10 | 7.7 | 5 | 3,646 | 77 | none |
| e29c1b6c, with the first fix | 9201 | yes | 10 | 17.6 | 5 | 7,442 | 119 | 1 of P39 |
| e29c1b6c, with the first fix | 9202 | no | 10 | 12.9 | 13 | 7,923 | 54 | none |
| e29c1b6c, with the first fix | 9203 | no | 3 | 10.8 | 11 | 5,308 | 96 | none |
| e29c1b6c, with the first fix | 9205 | yes | 3 | 11.0 | 11 | 4,498 | 52 | 1 of P37 |
| e29c1b6c, with the first fix | 9206 | no | 3 | 11.7 | 25 | 3,895 | 82 | none |
| 799dd0c0 | 9301 | yes | 4 | 9.2 | 5 | 3,210 | 5 | none |
| 799dd0c0 | 9302 | yes | 5 | 9.3 | 6 | 3,266 | 112 | none |
| 799dd0c0 | 9304 | no | 8 | 9.9 | 9 | 5,651 | 79 | none |
| 799dd0c0 | 9305 | no | 5 | 8.5 | 4 | 6,113 | 93 | none |
| 799dd0c0, with the second fix | 9403 | yes | 5 | 6.2 | 3 | 2,335 | 3 | none |
| ba6c4033 | 9502 | no | 3 | 2.0 | 4 | 1,380 | 18 | none |
| ba6c4033 | 9503 | yes | 4 | 4.2 | 1 | 1,482 | 73 | none |
| all | | | | 222.8 | 225 | 100,615 | 1,739 | 3 |

In all, 924 refreshes of errands committed, 545 of them incrementally, and their readers were compared with DuckDB 4,069 times. So were 11,338 other reads, and 1,541 Delta and Iceberg versions. The errands for Python ran too.
A quarter of the clients' joins are now statements, and one table is only refreshed. That took a few lines, and puts both under every older round, and under the checks of order and of repeats.

- **P37, in seed 9205: fixed.** Under 40 reads a second, an append failed as stuck before it began, after ten tries to open its Delta table. Ranged reads persisted and took the rate, while a listing or a read of the log had six retries, and one failure started the whole step again.
  Such a request is now repeated for up to 10 s more on each try, while the store accepts the worker's others. Pacing it with the ranged reads was rejected, since an outage would then go unnamed for minutes. A unit test shows the fault and the fix. The runs met it too seldom to show either.
- **P39, in seed 9201: open.** The leader was killed about every 13 s for minutes, mostly with all coordinators, while the store refused a fifth of the requests. A join stayed in merging for over 200 s, until it was cancelled. Each leader checked the table again, and none lived to finish the merging.
  None lived for a stall timeout either, so the job did not fail. Other joins took up to 192 s. Logging each merged file, or giving up on merging after a few leaders, would end that. The round and the check are unchanged.
- **Ephemeral workers counted in the warnings about racks: fixed.** No check saw this, but the summaries showed it. A pool in one rack brought the advice to pass `--copies-across machines`, which would only have weakened the table.
- **P38, in seed 9115, is the audit's mistake.** A join was held by urgent ones for 12 s, and then advanced through a cut, but happened to end just after it. The record now says which joins were held, and the check judges the others.
- **Two older false alarms are mended.** The join of a lost input read a table that a client could drop, and now joins the lost table with itself. The closing check now drops the versions that a struck `recover` restored under an alias.
- **Five runs were checked from their records afterwards,** because the checker had been edited while they ran, and failed to load.

## Commit 4ce06fc8

**No row was wrong, and nothing that was confirmed was lost. Of the three violations, two are known issue N4, and one is a pair of unpublished files that a job with an unknown outcome left in S3.**
The auditor wrote none of the engine, and changed no check. The runs used a build for tests, side by side on a heavily loaded machine. Each ran once and to its end, with the closing checks.
Between them they played all 63 kinds of round, so none was left out, though `one_rack_left`, `unnoticed_damage` and `long_sleep` were each played only once. Those with five workers or fewer used `--small`.
This record does not cover the later commits. They change how a long row and its keys are measured, and have a worker write the records of drops that its disk had refused.

| Seed | S3 | Coordinators | Workers | Minutes | Rounds | Requests | Joins | Faults | Violations |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| 300401 | no | 3 | 10 | 15.4 | 12 | 5,031 | 404 | 17 | 1 of P89, 1 of P91 |
| 300402 | yes | 5 | 10 | 17.2 | 21 | 8,845 | 706 | 60 | none |
| 300403 | no | 3 | 3 | 15.2 | 28 | 5,084 | 751 | 94 | none |
| 300404 | no | 3 | 3 | 15.3 | 21 | 3,520 | 528 | 48 | none |
| 300405 | no | 5 | 4 | 15.9 | 19 | 7,352 | 940 | 100 | none |
| 300406 | no | 3 | 5 | 15.5 | 32 | 6,814 | 1,007 | 105 | none |
| 300407 | no | 3 | 4 | 14.7 | 1 | 8,018 | 1,462 | 1 | none |
| 300408 | no | 5 | 3 | 3.2 | 1 | 981 | 83 | 1 | none |
| 300409 | yes | 3 | 5 | 16.6 | 15 | 4,803 | 456 | 78 | none |
| 300410 | yes | 3 | 5 | 15.3 | 25 | 3,713 | 405 | 114 | none |
| 300411 | no | 5 | 4 | 15.3 | 39 | 5,516 | 784 | 139 | none |
| 300412 | no | 3 | 4 | 16.1 | 34 | 5,278 | 642 | 99 | none |
| 300413 | no | 3 | 3 | 15.3 | 32 | 5,362 | 713 | 79 | none |
| 300414 | no | 5 | 4 | 15.5 | 23 | 6,227 | 956 | 77 | none |
| 300415 | no | 3 | 5 | 15.4 | 28 | 6,972 | 925 | 40 | none |
| 300416 | no | 3 | 5 | 15.3 | 30 | 6,365 | 915 | 41 | none |
| 300417 | yes | 5 | 5 | 17.1 | 10 | 5,768 | 465 | 144 | none |
| 300418 | no | 3 | 4 | 15.2 | 24 | 5,137 | 746 | 63 | none |
| 300419 | yes | 3 | 3 | 16.4 | 25 | 3,761 | 388 | 87 | 1 of P87 |
| 300420 | no | 5 | 4 | 15.1 | 24 | 4,797 | 780 | 146 | none |
| all | | | | 301.0 | 444 | 109,344 | 14,056 | 1,533 | 3 |

In all, 14,028 jobs committed. 18,173 reads and 1,660 Delta and Iceberg versions were compared with DuckDB, 525 of those versions in S3. Errands made 790 claims, and the store failed or delayed 9,960 requests.

- **P89 and P91, in `one_rack_left`.** Seven workers of ten were killed. Both loads exited with 3, since a change needed four workers to record it and three had. This is [N4](bug-n4-too-few-witnesses.md).
- **P87, in seed 300419.** A join into an Iceberg table was cancelled by force while it was publishing, and so ended as `unknown`. A repeat found its commit a quarter of a second later. The table has the right rows, but two data files that no version has stayed in S3.
  That is [as documented](../docs/reference/s3.md#output): no file of such a job is deleted. The audit means to excuse them, and missed this job because it takes `unknown` only from a `job` or a `cancel` that exits with 0, and none came in that time.
  The report is therefore the audit's mistake by its own rules. But P87 has no such exception in its words, and the files stay even once the commit has been found. No reader sees them.
- **The three new bugs of the runs on 0e7bf43 did not show.** The abort for lack of descriptors had 6 rounds of `last_descriptors` aimed at it. The `recover` on backups from before a `replace-coordinator` is still a known issue, which these runs did not meet.

## Commit 0e7bf43

**No row was wrong, and nothing that was confirmed was lost, also in S3, which the audit tried for the first time. The runs found three new bugs, which cost a worker's process, a recovery and two counts in a summary.**
The auditor wrote none of the engine. The runs used a build for tests, side by side on a heavily loaded machine. Each ran once and to its end, with the closing checks.
Between them they played all 63 kinds of round, of which six are new. Those with five workers or fewer used `--small`. The table has the verdicts of the checks as they were at each run.

| Seed | S3 | Coordinators | Workers | Minutes | Rounds | Requests | Joins | Faults | Violations |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| 300101 | no | 3 | 8 | 23.5 | 24 | 12,150 | 965 | 35 | 1 of P89, 1 of P91 |
| 300102 | no | 5 | 4 | 22.8 | 59 | 8,896 | 1,307 | 191 | none |
| 300103 | no | 3 | 4 | 26.2 | 33 | 3,593 | 552 | 75 | 1 of P41, 2 of P99 |
| 300104 | no | 3 | 5 | 23.8 | 37 | 14,025 | 2,043 | 116 | 1 of P42, 1 of P44 |
| 300105 | no | 5 | 4 | 22.8 | 58 | 10,625 | 1,431 | 194 | none |
| 300106 | no | 3 | 5 | 14.5 | 1 | 7,591 | 1,238 | 1 | none |
| 300107 | no | 3 | 4 | 3.1 | 1 | 1,054 | 127 | 1 | none |
| 300108 | yes | 5 | 3 | 14.5 | 27 | 6,861 | 997 | 50 | 1 of P37, 1 of P87, 1 of P121 |
| 300109 | yes | 3 | 10 | 14.6 | 18 | 8,626 | 940 | 77 | none |
| 300110 | yes | 3 | 4 | 14.3 | 24 | 3,328 | 399 | 124 | none |
| 300111 | yes | 5 | 4 | 19.1 | 41 | 8,776 | 1,244 | 62 | 7 of P121 |
| 300112 | yes | 3 | 4 | 17.2 | 22 | 5,991 | 596 | 150 | none |
| 300113 | no | 3 | 3 | 15.7 | 9 | 12,492 | 1,373 | 229 | none |
| 300114 | yes | 5 | 3 | 18.2 | 24 | 2,918 | 379 | 101 | none |
| 300115 | yes | 3 | 8 | 19.2 | 36 | 10,835 | 1,203 | 128 | 1 of P42 |
| 300116 | yes | 3 | 3 | 17.5 | 40 | 7,328 | 894 | 178 | none |
| 300117 | no | 5 | 4 | 0.9 | 1 | 275 | 37 | 10 | 2 of P42, 4 of P44 |
| 300118 | yes | 3 | 4 | 1.1 | 1 | 262 | 28 | 10 | 4 of P42, 9 of P44 |
| all | | | | 289.0 | 456 | 125,626 | 15,753 | 1,732 | 37 |

In all, 15,840 jobs committed. 18,862 reads and 2,486 Delta and Iceberg versions were compared with DuckDB, 1,577 of those versions in S3. Errands made 2,042 claims, and the store failed or delayed 20,883 requests.

- **New: a worker with almost no descriptors left aborts when it opens a Delta table, 8 of P42 and 14 of P44.** The library that reads the log starts a runtime, and panics if it cannot. With one to three descriptors free,
  one attach ended all three workers of a cluster in turn. The new round `last_descriptors` aims at this, in seeds 300117 and 300118. Each P44 is of a worker that aborted, and is put down to the printing of its backtrace. It has since been [fixed](bug-new-last-descriptors.md).
- **New: `recover` cannot run on backups from before a `replace-coordinator`, 2 of P99 and 1 of P41.** The coordinators take up the old list, and wait for the one that was replaced. The error asks for that machine, and the cluster stays down.
  It showed again by hand. There, `recover` succeeded once every coordinator's `--data` had been emptied. The error now says so, and it is [a known issue](bug-new-backups-from-before-a-replacement.md).
- **New: a job whose commit a repeat finds, after it had ended as `unknown`, has no counts of matches, 8 of P121.** Both sides are `null`, even one that is always to be counted. Its rows are right.
- **P89 and P91, in `one_rack_left`.** Six workers of eight were killed, and loads exited with 3. This is [N4](bug-n4-too-few-witnesses.md).
- **P87, in `at_the_stores_commit`.** Every node was killed when a job had made its files ready, and the job was then cancelled. One file stayed in S3. This is [known issue F8](../docs/reference/known-issues.md).
- **The P37 was false.** `cancel --force` rightly exited with 3, as it ended a job that was publishing. No round had cancelled by force before. The check now allows that, only for a Delta or Iceberg job whose commit has not been found.
- **Three short trials of the new code found nothing, and are not counted.** Nor are three runs that reproduced the first two bugs.

The audit now checks P59, P64, P118, P137, P138, P150, P151 and P159, wholly or in part, which nothing checked from outside before. It also checks P66, P67, P85 and P86, and more of P6, P12, P87, P128 and P133.
[The list](../testing/audit/promises.md) says how much of each. It still does not check P104, which needs a binary of release 0.1, nor Spark, Ray, Kubernetes or an Iceberg catalog.

### The review of the checks that these runs changed

An independent review read the changes to `check.py` in commits 2cba0739 and 24bc046b against the promises. It narrowed two of them, each with a new record in the self-test.
The records of seeds 300108 and 300111 were checked again afterwards, and have the violations in the table but for the false P37. The other records of runs in S3 had not been kept.

| Change | Verdict |
|---|---|
| Exit code 3 is allowed after a forced cancel of a Delta or Iceberg job whose commit has not been found. | Right, since a write that is on its way may still land, and P21 forbids calling that job cancelled. But it also excused a job that had already been seen to fail or to be cancelled, which it no longer does. It still cannot tell whether the job had begun to publish, which no reply shows. |
| With `--s3`, a long outage of the store excuses the jobs that need the store. | Right, by P37: such a job has no copy of an input, or nowhere to put its result. Short outages, flaws and the outage of one machine excuse nothing, other jobs must succeed, and P43 still demands the whole wait. As for every other fault, the outage need only touch the job's last patience. |
| So does a commit that is held up. | Too wide. The fault holds one write of one table, yet it excused every job that only read from S3, and attaches and dry runs. It now excuses only joins into a Delta or Iceberg table. |
| P37 and P43 excuse a lost race only for Delta and Iceberg. | Right, by P127, and stricter than before. |
| P21 takes a submission for a repeat only if it has the words of an earlier one. | Right, and stricter than before. |

A second review read those two narrowings. Each only takes an excuse away, and the one for a held commit looks at the same span of faults as the check that uses it.

### The review of three narrowed checks

Each of the three changes in commit f8b013d only adds a condition to an excuse, so it is at least as strict as before. The checks from before it misjudge exactly its three new violations in the self-test. Commit 46157f1 changes only documents.

| Change | Verdict |
|---|---|
| P21 does not take a submission that was refused with `job_name_taken` for a repeat. | Right. But other arguments that were refused for another reason still counted. A repeat must now have the words of an earlier submission. |
| P26 excuses a lost race only for Delta and Iceberg. | Right, by P127. But P37 and P43 had the same wide excuse for a join whose client lives. They are now as narrow. |
| P42 does not let a worker stop under `rot`. | Right. It asks a little more than P42, whose words are about faults elsewhere, but P31 has a running worker find such damage. No worker stopped in eight rounds of it. |

## Commits 692b787 and d7ac299

**No answer was wrong, nothing that was confirmed was lost, and no new bug was found.** The four violations are all on 692b787, and come from [known issue N4](../docs/reference/known-issues.md).
The auditor wrote none of the engine, and changed no check. The runs used builds for tests, side by side on a heavily loaded machine. Each ran once and to its end, with the closing checks.
Each played only a few kinds of round, and those with five workers or fewer used `--small`. Between them, those of 692b787 played all 57 kinds. Those of d7ac299 played 27, with every kind that recovers the catalog, but not `one_rack_left`.

| Commit | Seed | Coordinators | Workers | Minutes | Rounds | Requests | Joins | Faults | Violations |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| 692b787 | 292001 | 3 | 4 | 14.2 | 1 | 7,960 | 1,302 | 1 | none |
| 692b787 | 292002 | 5 | 10 | 14.0 | 19 | 6,060 | 621 | 36 | 2 of P89, 2 of P91 |
| 692b787 | 292003 | 3 | 5 | 13.6 | 32 | 4,926 | 701 | 116 | none |
| 692b787 | 292004 | 3 | 8 | 14.4 | 19 | 11,174 | 1,099 | 51 | none |
| 692b787 | 292005 | 5 | 5 | 13.9 | 21 | 2,992 | 445 | 30 | none |
| 692b787 | 292006 | 3 | 8 | 14.5 | 21 | 7,191 | 548 | 99 | none |
| 692b787 | 292007 | 3 | 4 | 13.6 | 31 | 11,021 | 2,033 | 38 | none |
| 692b787 | 292008 | 5 | 5 | 12.5 | 23 | 6,363 | 913 | 70 | none |
| 692b787 | 292009 | 3 | 4 | 13.5 | 30 | 5,141 | 718 | 110 | none |
| 692b787 | 292010 | 3 | 3 | 2.7 | 4 | 517 | 69 | 4 | none |
| 692b787 | all | | | 126.9 | 201 | 63,345 | 8,449 | 555 | 4 |
| d7ac299 | 292011 | 5 | 4 | 5.8 | 5 | 786 | 105 | 13 | none |
| d7ac299 | 292012 | 3 | 5 | 5.5 | 12 | 1,315 | 165 | 27 | none |
| d7ac299 | 292013 | 3 | 8 | 7.0 | 4 | 4,202 | 271 | 52 | none |
| d7ac299 | 292014 | 5 | 5 | 5.4 | 11 | 3,118 | 505 | 46 | none |
| d7ac299 | 292015 | 3 | 5 | 6.7 | 16 | 2,607 | 412 | 34 | none |
| d7ac299 | 292016 | 3 | 8 | 6.6 | 6 | 2,455 | 137 | 37 | none |
| d7ac299 | 292017 | 5 | 3 | 6.2 | 3 | 3,583 | 329 | 102 | none |
| d7ac299 | all | | | 43.2 | 57 | 18,066 | 1,924 | 311 | none |

In all, 10,465 jobs committed, and 12,841 reads were compared with DuckDB.

- **P89 and P91, in both rounds of `one_rack_left`.** Seven workers of ten were killed. Each of the four loads exited with 3, since a change needed four workers to record it and three had. This is [N4](bug-n4-too-few-witnesses.md).
- **Three bugs that earlier runs found are fixed, and did not come back.** They are N6 for workers (16 rounds of `sleeping_witness`), N7 (13 of `racing_changes`) and the attach on full disks (2 of `full_then_lost`).
- **N6 for coordinators did not show** in 15 rounds of `sleeping_coordinator`. [What is still open of it](bug-n6-a-standby-and-a-sleeper.md#what-is-still-open) takes cases at which this round does not aim, such as a majority that is cut off together.
- **Object storage was not tried,** since the audit has no S3. Its Delta and Iceberg results are in a shared folder, and its closing check of garbage looks only at the workers' disks.

## Commit 64fe49b

**No promise was broken.** A reviewer who wrote neither the engine nor the audit played the rounds with full disks, and those that the review below concerns.
The runs used `--small` and a build for tests. Each ran once and to its end, and was judged both before and after that review's changes.

| Seed | Coordinators | Workers | Minutes | Rounds | Requests | Commits | Faults | Violations |
|---|--:|--:|--:|---|--:|--:|--:|---|
| 291701 | 3 | 3 | 6.6 | 4 of `full_then_lost` | 697 | 98 | 11 | none |
| 291702 | 5 | 3 | 6.3 | 3 of `full_then_lost`, 5 of `full_disks` | 1,107 | 142 | 12 | none |
| 291703 | 3 | 4 | 5.8 | 1 of `full_then_lost`, 2 of `full_disks`, 4 others | 1,170 | 190 | 17 | none |
| 291704 | 3 | 4 | 5.6 | 14 of `three_at_once`, 6 of `rot` | 4,266 | 784 | 54 | none |
| all | | | 24.3 | 39 | 7,240 | 1,214 | 94 | none |

### The review of five changed checks

All five changes had good reason, but three excused too much. Each of those is now narrower, and the self-test has a record that it used to let pass.

| Change | Verdict |
|---|---|
| P21 lets a Delta or Iceberg job go from `unknown` to `committed` after a repeat. | Right, by P65. But a submission that was refused with `job_name_taken` counted as a repeat. It no longer does. |
| P26 excuses a replacement that lost to an overlapping append while its client was dead. | Right, by P127. But it also excused a join into the cluster's own tables that overlapped a drop. It now holds only for Delta and Iceberg. |
| P42 lets a node exit with 1 or 2 while its disk is pulled. | Right, since P42 is about faults elsewhere. But `rot` is recorded as the same fault, so a worker could stop over a damaged file, where P31 has it find the damage. That is a violation now. In seed 291704 no node stopped under either fault. |
| `one_rack_left` joins inputs that no client drops. | As strict. The join must still succeed, and its two inputs are now exported and compared too. |
| `data.py` gives its string columns a type. | As strict, since no check has changed. The audit no longer meets a column of type null by chance. By hand, such a column came through a join rightly, alone and beside a file in which it held strings. |

## Commits 07827db to c86728b

**The runs found one new bug: N6 also strikes coordinators, and a part of that still showed on cd30fe8. Every other true violation came from a bug that was known then.**
N6 for workers, N7 and the attach on full disks have been fixed since, and so has N6 for three or five coordinators that are paused or cut apart.
The auditor wrote none of the engine. The runs used builds for tests, side by side on a heavily loaded machine. Each ran once and to its end, with the closing checks.
Between them they played 56 of the 57 kinds of round, all but `unnoticed_damage`. Seventeen kinds are new. They have standbys, swapped, cloned and half-restored disks, disks that change under a running process,
jumps of clocks, a lack of inodes or descriptors, and combinations of those. Most runs played only a few kinds, and those with five workers or fewer used `--small`.
The two early fixes are builds from before those changes landed, and neither has the other. The table has the verdicts of the checks as they were before the mending below.

| Commit | Seed | Coordinators | Workers | Minutes | Rounds | Requests | Joins | Faults | Violations |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| 07827db | 290101 | 3 | 10 | 23.9 | 40 | 16,734 | 2,172 | 91 | none |
| 07827db | 290102 | 3 | 10 | 23.4 | 37 | 16,879 | 2,121 | 105 | none |
| 07827db | 290103 | 5 | 8 | 24.0 | 40 | 14,711 | 1,799 | 107 | 1 of P26 |
| 07827db | 290104 | 3 | 3 | 5.7 | 15 | 2,288 | 329 | 60 | 3 of P1, 2 of P2, 13 of P19, 2 of P22, 13 of P32 |
| 07827db | 290105 | 3 | 3 | 6.0 | 8 | 1,144 | 155 | 24 | 3 of P19, 1 of P32, 23 of P37, 1 of P41 |
| 07827db | 290106 | 5 | 5 | 5.7 | 24 | 4,225 | 698 | 40 | 5 of P19 |
| 07827db | 290107 | 3 | 5 | 5.5 | 22 | 3,947 | 628 | 66 | none |
| 07827db | 290108 | 3 | 4 | 5.4 | 9 | 1,218 | 206 | 21 | 2 of P19 |
| 07827db | 290110 | 3 | 4 | 6.1 | 8 | 2,043 | 341 | 15 | none |
| 07827db | 290111 | 3 | 5 | 1.6 | 1 | 1,213 | 141 | 19 | none |
| 07827db | 290112 | 5 | 8 | 10.8 | 23 | 6,669 | 1,051 | 51 | 1 of P19 |
| 07827db | 290113 | 3 | 5 | 10.5 | 23 | 4,896 | 731 | 50 | none |
| 07827db | 290114 | 3 | 5 | 8.7 | 25 | 3,245 | 448 | 100 | none |
| 07827db | 290115 | 5 | 4 | 8.6 | 28 | 2,892 | 397 | 84 | none |
| 07827db | 290116 | 3 | 3 | 8.5 | 27 | 3,665 | 560 | 95 | none |
| 07827db | 290117 | 3 | 3 | 8.4 | 15 | 4,496 | 650 | 37 | none |
| 07827db | 290118 | 5 | 10 | 11.1 | 16 | 6,067 | 989 | 46 | none |
| 07827db | 290119 | 3 | 5 | 10.7 | 40 | 6,118 | 953 | 76 | 8 of P1, 1 of P17, 1 of P18 |
| early fix of N6 | 290120 | 3 | 4 | 8.8 | 12 | 1,584 | 191 | 48 | none |
| early fix of N6 | 290121 | 5 | 4 | 8.6 | 23 | 3,649 | 628 | 69 | 4 of P2, 9 of P19, 3 of P32, 4 of P43 |
| early fix of N6 | 290122 | 3 | 5 | 8.5 | 32 | 4,612 | 729 | 76 | none |
| early fix of N7 | 290123 | 3 | 5 | 8.6 | 18 | 2,809 | 384 | 36 | 3 of P19 |
| early fix of N6 | 290124 | 5 | 10 | 22.8 | 39 | 15,853 | 2,267 | 110 | 5 of P19 |
| early fix of N7 | 290125 | 3 | 8 | 21.9 | 24 | 10,008 | 768 | 71 | 1 of P89, 1 of P91 |
| 649b1fa | 290126 | 3 | 5 | 12.6 | 31 | 7,013 | 1,205 | 66 | none |
| 649b1fa | 290128 | 3 | 4 | 12.6 | 20 | 5,409 | 713 | 109 | none |
| cd30fe8 | 290130 | 5 | 4 | 8.5 | 30 | 3,787 | 585 | 87 | none |
| cd30fe8 | 290131 | 3 | 5 | 8.5 | 24 | 3,332 | 519 | 72 | 3 of P19, 1 of P32 |
| cd30fe8 | 290132 | 3 | 3 | 8.5 | 23 | 4,615 | 710 | 63 | none |
| cd30fe8 | 290133 | 5 | 8 | 8.9 | 12 | 3,855 | 620 | 23 | 1 of P89, 1 of P91 |
| c86728b, edited | 290134 | 3 | 5 | 3.4 | 2 | 393 | 38 | 5 | none |
| c86728b, edited | 290135 | 3 | 3 | 2.4 | 1 | 240 | 32 | 2 | none |
| c86728b, edited | 290136 | 5 | 5 | 2.9 | 2 | 353 | 40 | 5 | none |
| all | | | | 332.1 | 694 | 169,962 | 23,798 | 1,929 | 116 |

The first violations of each kind were read, and the others are put down to the same cause by their round.

- **[N6](bug-n6-a-standby-and-a-sleeper.md) for workers, 33 in seed 290104.** With its fix, `sleeping_witness` found nothing in seeds 290120, 290122, 290130 and 290133.
- **N6 for coordinators, 52 in seeds 290105, 290121 and 290131.** A follower is paused or unplugged, and a standby at its address helps the leader to confirm a commit while the other followers are away. The leader and the standby
  then go, and the sleepers serve a log without that commit. On 07827db the commit was lost for good, and once the workers never came up again. With the fix the cluster always came back, but for some seconds
  `tables` was old and a committed job was unknown. In seed 290121 a retry of such a job ran it again. `sleeping_coordinator` still showed this on cd30fe8, in two rounds of 24, before [the lease](bug-n6-a-standby-and-a-sleeper.md#coordinators-that-were-out-of-touch).
- **[N7](bug-n7-two-drops-succeed.md), 10 in seeds 290106, 290112 and 290124.** No build with its fix showed it.
- **Full disks, 6 in seeds 290108, 290123 and 290124.** An attach was confirmed while every disk was full, and `recover` did not bring it back. With `--replace`, seed 290123 was left with no table of that name.
  `full_then_lost` was not played on 649b1fa or cd30fe8. It found nothing in five rounds on c86728b, which fixes this. That build may have had a reviewer's uncommitted edits.
- **[N4](bug-n4-too-few-witnesses.md), 4 in seeds 290125 and 290133,** as before in `one_rack_left`.
- **The ten of seed 290119 were false.** The audit had written an input of one row whose note was null, and so had no type. Its columns now always have their types.
- **The P26 of seed 290103 was false.** A replacement whose client had been killed lost to an append that overlapped it, as P127 allows. The check now asks for such an append, as it does where the client lives.
- **Two older gaps are closed.** `one_rack_left` joins inputs that no client drops. A job with a Delta or Iceberg result may go from `unknown` to `committed` once it has been repeated, which only the self-test has tried.
- **One trial of the new errands, with seed 290109, is not counted.** It ended at a mistake in the audit's own SQL.

## Commit 88e4eb9

**In these runs no row was wrong, and nothing that was confirmed was lost. They found one small bug, N7. A trial beside them found N6, in which a confirmed table was forgotten.** N7, and N6 for workers, have been fixed since.
The auditor wrote none of the engine. The runs used a build for tests, side by side on a heavily loaded machine. Each ran once and to its end, with the closing checks, and between them they played all 40 kinds of round.
The table has the verdicts of the checks as they were before the mending below.

| Seed | Form | Coordinators | Minutes | Rounds | Requests | Joins | Faults | Violations |
|---|---|--:|--:|--:|--:|--:|--:|---|
| 280301 | with errands | 3 | 31.5 | 52 | 17,977 | 1,639 | 156 | 1 of P89, 1 of P91 |
| 280302 | with errands | 5 | 31.6 | 44 | 19,095 | 2,320 | 111 | 1 of P89, 2 of P91, 1 of P1 |
| 280303 | with errands | 3 | 31.3 | 52 | 18,344 | 2,050 | 160 | 1 of P89, 1 of P91, 2 of P1 |
| 280304 | with errands | 3 | 31.5 | 45 | 21,459 | 2,658 | 117 | 1 of P89, 1 of P91 |
| 280305 | with errands | 5 | 31.4 | 50 | 20,640 | 2,795 | 137 | 1 of P89, 1 of P91 |
| 280306 | with errands | 3 | 31.4 | 57 | 17,486 | 1,876 | 168 | 1 of P89, 1 of P91 |
| 280307 | first | 3 | 32.3 | 55 | 19,719 | 1,941 | 164 | none |
| 280308 | first | 5 | 31.6 | 50 | 21,714 | 2,463 | 154 | 1 of P19 |
| 280309, for the scrub | with errands | 3 | 15.4 | 1 | 13,712 | 2,152 | 1 | none |
| all | | | 268.0 | 406 | 170,146 | 19,894 | 1,168 | 17 |

In all, 17,440 jobs committed, 21,656 reads were compared with DuckDB, and 436 claims were checked.

- **P89 and P91, six of each, in `one_rack_left`.** Loads exited with 3 while three racks of four were down. This is [N4](bug-n4-too-few-witnesses.md).
- **P19, in `in_doubt`.** Two drops of one table both succeeded. This was new, and is [N7](bug-n7-two-drops-succeed.md).
- **The three of P1 were false.** Each was a join of a table that had been dropped, which no coordinator took. After a recovery the check could not rule out its commit, and found no rows that it could have.
  Such a job now has no version, unless the cluster was seen to know of it. An independent review added that condition, since the first mending hid a job that ran without its input.
- **The second P91 of seed 280302 was false.** The round demanded that a join succeed, and chose an input that a client had dropped. The round is unchanged, and can do so again.
- **A false P22, in an earlier run with seed 280203.** A repeat was rightly refused, since its job had committed and its table was gone, but no client had yet heard of the commit. Such a refusal now counts as word of the commit,
  and a later drop or replacement must fit the table's order. With both mendings, the seven records with errands have the same violations, less those of P1.
- **[N6](bug-n6-a-standby-and-a-sleeper.md) was beyond these rounds,** since none gave a running worker's address to another machine.
- **No job ended as `unknown`,** so its change to `committed` (P65) was not tried. No round cleans a log or cancels by force, and the checks would report that change under P21.

## Commits 659d62f, df0be4d and 5144971

**No answer was wrong, nothing that was confirmed was lost, and no new bug was found.** The five violations are all on 659d62f, and come from bugs N4 and N5, which were known.
The auditor wrote none of the engine. The runs used builds for tests, side by side on a heavily loaded machine. Each ran once and to its end, with the closing checks.
Those of 659d62f played all 40 kinds of round between them, those of df0be4d 35, and those of 5144971 19. The last two commits did not play `one_rack_left`.
The forms are explained in the section on 7be2e74. That *with errands* adds the rounds `errands`, `lost_input` and `pauses_in_a_slow_join`, and tries 18 promises that nothing checked before.

| Commit | Seed | Form | Coordinators | Minutes | Rounds | Requests | Joins | Faults | Violations |
|---|---|---|--:|--:|--:|--:|--:|--:|---|
| 659d62f | 280101 | present | 5 | 19.5 | 33 | 15,449 | 2,231 | 37 | none |
| 659d62f | 280102 | present | 3 | 42.0 | 59 | 26,220 | 3,317 | 170 | 1 of P89, 1 of P91 |
| 659d62f | 280103 | first | 3 | 18.8 | 36 | 13,391 | 1,607 | 54 | none |
| 659d62f | 280104, for the scrub | present | 5 | 16.8 | 1 | 12,370 | 1,730 | 1 | none |
| 659d62f | 280105 | with errands | 3 | 9.7 | 9 | 6,667 | 788 | 72 | none |
| 659d62f | 280108 | with errands | 3 | 27.0 | 38 | 15,546 | 1,769 | 125 | none |
| 659d62f | 280113 | with errands | 5 | 1.2 | 1 | 1,550 | 297 | 12 | 3 of P28 |
| df0be4d | 280111 | with errands | 3 | 7.1 | 9 | 6,941 | 1,054 | 54 | none |
| df0be4d | 280112 | with errands | 3 | 26.7 | 48 | 19,505 | 2,704 | 126 | none |
| 5144971 | 280114 | with errands | 3 | 14.2 | 28 | 9,940 | 1,199 | 117 | none |
| 5144971 | 280115 | with errands | 3 | 14.2 | 21 | 9,846 | 1,299 | 60 | none |
| all | | | | 197.2 | 283 | 137,425 | 17,995 | 828 | 5 |

In all, 15,631 jobs committed, 17,919 reads were compared with DuckDB, and errands made 1,184 claims.

- **P89 and P91, in `one_rack_left`.** Loads exited with 3 while three racks of four were down. This is [N4](bug-n4-too-few-witnesses.md).
- **P28, in `errands`.** `export` refused a table whose files differ. This is [N5](bug-n5-export-of-files-that-differ.md), and the same errand passes on both later commits.
  Seed 280105 ran before that export, and a repeated attach, were added to the errands.
- **One trial of the new rounds was stopped, and is not counted.** It had two mistakes of the audit's own: a join with no cluster had no loopback interface, and `cat --if-version` was expected to exit with 2 and not 1.
- **A worker that stayed silent after a pause,** as [A7's journal](bug-a7-a-doomed-join-fails-late.md) reports, was not seen again. Apart from the rounds above, 120 joins on 659d62f had two of their
  two or three workers paused in turn for 7 s, under a stall timeout of 12 s. Every worker came back. Ten joins failed, all with two workers that had run together for at most 1 s between pauses,
  and each named the worker that was paused at that moment. So the sighting is still unexplained.

## Commit c49ca73

**No promise was broken.** The first form of the audit ran with ten seeds, 270401 to 270410, for 86 minutes in all. They made 52,263 requests under 277 faults.
They played 24 of that form's 32 kinds of round, and missed `one_machine`, `unmounted_inputs`, `single_copies`, `hanging_inputs`, `init_again`, `blackout`, `dying_clients` and `unnoticed_damage`.

## Commits 7be2e74 and a2011fd, after the fixes

**No answer was wrong, and nothing that was confirmed was lost. Two promises are broken by [known issue N4](../docs/reference/known-issues.md), and one seed met a documented refusal of `export`.**
The auditor wrote none of the engine. The runs used a build for tests, side by side on a heavily loaded machine. Each ran once and to its end, with the closing checks of garbage and of the input files.
Those of 7be2e74 played all 37 kinds of round between them. Those of a2011fd played eight.
The *first form* of the audit is the one that was written for release 0.1. It lacks five kinds of round, and the checks of Delta and Iceberg.

| Commit | Seed | Form | Coordinators | Minutes | Rounds | Requests | Joins | Faults | Violations |
|---|---|---|--:|--:|--:|--:|--:|--:|---|
| 7be2e74 | 270301 | first | 3 | 20.1 | 42 | 18,453 | 2,593 | 89 | none |
| 7be2e74 | 270303 | first | 5 | 19.8 | 39 | 10,998 | 1,027 | 141 | none |
| 7be2e74 | 270304, for the scrub | first | 3 | 14.7 | 1 | 10,594 | 1,232 | 1 | none |
| 7be2e74 | 270302 | present | 3 | 21.1 | 40 | 13,227 | 2,080 | 155 | 2 of P89, 2 of P91 |
| 7be2e74 | 270306 | present | 5 | 20.2 | 40 | 17,710 | 2,563 | 74 | none |
| a2011fd | 270307 | present | 3 | 5.2 | 5 | 1,412 | 227 | 11 | 2 of P28, 1 of P37 |
| a2011fd | 270308 | present | 3 | 2.8 | 1 | 548 | 73 | 2 | 1 of P89, 1 of P91 |
| a2011fd | 270309 | first | 5 | 5.8 | 10 | 4,572 | 568 | 50 | none |
| all | | | | 109.7 | 178 | 77,514 | 10,363 | 523 | 9 |

In all, 10,147 jobs committed, and 12,113 reads were compared with DuckDB. None of the violations of f34bb84, below, came back.

- **P89 and P91, in `one_rack_left`.** Three racks of four were killed at once. Until they returned, loads exited with 3, even with `--copies-across machines`, and no table could be read.
  This is N4, which came with the fixes of L1 and L2. The round passed on f34bb84. Its checks are unchanged, so a run that plays it exits with 1.
- **P28 and P37, with seed 270307.** By chance, one input file had a column with only nulls and no type. Tables with that file were committed, but `export` refused them with exit code 2,
  as it does [any table whose files differ](../docs/reference/joins.md#files-whose-columns-differ). It needs no fault, and `cat` and joins read such a table. On f34bb84 the load itself was refused.
  The audit's own checker crashed on that file, so it was mended, and the same record was checked again.

## Commit f34bb84, before the bugs of 0.1 were fixed

**It broke nine promises.** The auditor wrote none of the engine. Seeds 270103 and 270104 each ran for 17.5 minutes on a heavily loaded machine, and between them played all 36 default kinds of round.
They made 23,338 requests, of which 3,969 were joins, under 225 faults. 4,135 jobs committed, and 4,701 reads were compared with DuckDB.
Both runs ended when the machine's disk filled, so the closing checks of garbage and of the input files were not made.

| Promise | Violations | What happened | Bug |
|---|--:|---|---|
| P32, P19 | 2 | A confirmed load was forgotten, in `few_witnesses`. | L1 |
| P19, P2 | 11 | Tables went back to older versions, and joins read those, in `old_machines`. | L2 |
| P53 | 1 | A worker retired with the last copy of an attached file. | L5 |
| P38 | 1 | A join waited for a worker whose input hung. | C5 |
| P69 | 1 | A retirement did not end among loads. | F7 |
| P24, P65 | 3 | A command that ran once exited with 2, although its job committed. Its request was taken for a repeat, after its table or an input had been replaced. | N1 |
| P22 | 26 | A repeated join exited with 2 because an input had been replaced, although its result stood. | N2 |

The audit itself raised two false alarms about Delta and Iceberg, and was mended. It had the wrong name for a conflict's `error_kind`, and did not know that `cancel` is refused during a table's write.

## Release 0.1

**Commit 06c1707 passed.** No result was wrong, partial or lost, and no check failed. Reading its changes found [one slip](#what-the-review-found), which touches no release.
The auditor wrote none of the engine. Each run was made once, and each `chaos` in this table had a virtual machine of 8 cores to itself.
[The journal](chaos.md#the-sixth-audit) has the earlier candidates, and all older audits.

| `chaos` | `--seed` | Joins | Committed | Of those, exported | Exports compared | Violations |
|---|---|--:|--:|--:|--:|--:|
| `run --joins 330 --parallel 6` | 701 and 901 | 784 | 667 | 613 | 1118 | 0 |
| `run --joins 168 --parallel 6` | 902 | 227 | 186 | 180 | 343 | 0 |
| `run --joins 0 --large-joins 180 --narrow-joins 24 --parallel 4` | 103, 205, and 903 to 905 | 1489 | 1244 | 1155 | 2168 | 0 |
| `run --joins 0 --departure-joins 140 --narrow-joins 140 --parallel 6` | 906 | 376 | 322 | 297 | 579 | 0 |
| `run --joins 0 --reseat-joins 168 --parallel 7` | 407 and 907 | 461 | 362 | 346 | 902 | 0 |
| `run --joins 0 --crowd-joins 36 --parallel 3` | 77, and 908 to 910 | 197 | 169 | 155 | 297 | 0 |
| `run --fault CutPort --joins 168` | 912 | 225 | 188 | 176 | 331 | 0 |
| `run --joins 0 --narrow-joins 1 --rounds 3 --parallel 3` | 1 | 18 | 16 | 16 | 33 | 0 |
| all of those | | 3777 | 3154 | 2938 | 5771 | 0 |
| `delta`, 128 rounds | 911 | 256 | 206 | | | 0 |

The seeds are new, but for 1, 77, 103, 205, 407 and 701, which had failed on earlier commits. 1,462 faults of 88 kinds were in force during a join, and 26 foundings were struck.
Of 676 streams, 559 were whole and 117 ended in an error. These joins reached each mechanism, with those under a fault in brackets:
LocalHotPartitions 173 (145), Broadcast 58 (50), Filter 68 (63), Passes 375 (336), HotKeyCut 690 (625), Resumed 577 (570), Choke 171 (171), TemporaryReplica 191 (191).

| Check | Result |
|---|---|
| `simulate check` | passed, with 956,361 states |
| `simulate seeds 100000` | passed; in 17, work that was never logged put off a failure |
| `simulate seeds 20000 --from 500000000`, with departures | passed |
| `simulate seeds 20000 --from 600000000`, with one copy | passed |
| `simulate seeds 16000 --from 1000000000`, with slow processors | passed, with [the allowance](chaos.md#the-allowance-for-giving-way) for joins that wait for scratch |
| the seven targets of `testing/fuzz`, 100,000 cases each | passed |
| the quorum model, with its ignored tests | 8 of 8 passed |
| `testing/planted/run`, split over two machines | 11 of 11 caught |
| [real power loss](power-loss.md) on all of eleven machines | exact, both at 58% and just after the commit |

### What had failed before

A seed does not fix the timing, so a rare failure can pass one run. The last two below were also forced by hand, on a commit that had the defect and on this one.

- **Seed 74082 of the simulator** is among the 100,000 that passed.
- **Slow rounds.** The longest join took 44 s in cluster 1004 of seed 103, 65 s in that of seed 205, and 80 s in cluster 20000 of seed 77. The bound is 90 s from the last fault.
- **A silent cluster.** In seed 407, all nodes were without power for only 12 s this time, so that shows little. Longer silences were [tried on 7fdbed3](chaos.md#the-sixth-audit).
- **A leader whose port is cut while a follower is down.** Seed 701 met that again in cluster 3, whose joins all ended within 11 s.
  [By hand](chaos.md#a-deaf-leader-by-hand), the follower stayed down for 15 to 25 s. All 24 joins of twelve trials were exact. On 69dd343 the same trial failed.
- **An upload that lands after its table is dropped.** [A relay held one back](chaos.md#the-late-upload-reproduced). On 0be58e9 the file was still there after two minutes. On 06c1707 it was gone within 8 s.

### What the review found

**Commits 0be58e9 and 06c1707 cannot be mixed, though both speak protocol version 8.** The second changed the workers' events, and kept the number.
Workers of the first lost each session with coordinators of the second, and no error named a version. A `load` failed with exit code 1.
Promise 71 is about releases, and 0be58e9 is none. No test noticed a message that changed while the version stayed. [One now does](chaos.md#a-version-that-was-not-raised).
Since the audit, only tests and documents have changed.

### Still unchecked

Everything that the chaos run listed as [not checked](one-rig.md#the-promises-that-the-chaos-run-listed-and-did-not-check). This audit did not run `./test`, and took no timings. No fault test has more than 100 workers, or a crowd with short scratch. Only the outside audit has five coordinators.
Crowds meet no drain and no retirement. No log line shows the gate on small answers, a join that gives way, or a task that is raced for waiting across a cut, so no run counts them.
No fault of the chaos run holds an upload back on purpose.
