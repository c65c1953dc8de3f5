# The chaos run

The chaos run is gone. [The audit has its faults and checks](one-rig.md), and commit c19fc0fc has its code.

The audit had to judge the engine from its documents and its binary alone. `docs/audit.md` has the list of promises.

## Rounds, and not one long stream of faults

A checker must know when to demand success. With faults at random times, two workers are soon damaged at once, and then nothing can be demanded.
So a cluster lives in rounds. Each starts whole, meets one storm, and is inspected. Half of the faults that can last do so until the clients finish.
That mattered: findings 2, 4, 5 and 8 below needed a fault that was never healed.

The checker does not trust the plan. It works out from the recorded faults what survived.

## Faking disks and clocks

A small tmpfs gives a full disk, and libfaketime a clock. Neither gives I/O errors, a hung disk or lost writes. One preloaded library gives all five,
with no privileges, so I tried nothing else. It counts the calls that it fails, which shows that a fault reached the engine.

Its first sync was instant, and it kept every name. Power losses then undid 0 or 1 files. Now a sync takes 4 ms and unsynced names are lost too.
Ten power losses undid 0 to 4 files each. That is still few: this run is weak evidence about syncs.

## Runs

The machine was busy throughout, with a load of 60 to 100 on 32 cores. There are 54 kinds of fault.

| Engine | Seed | Clusters at a time | Joins | Exports checked | Wall | CPU | Violations |
|---|---|---|---|---|---|---|---|
| ae68551 | 2 | 8 | 739 | 931 | 10 min 55 s | 36 min | 37 |
| 681c53a | 4 | 10 | 611 | 768 | 7 min 35 s | 27 min | 6, one of them the checker's mistake |
| 00c06dd | 5 | 10 | 610 | 754 | 6 min 27 s | 23 min | 2 |

No export was wrong or partial, no outcome changed, and no node crashed. No worker passed 35 MiB, so these small joins say little about the memory bound.

## What it found

1. A load hung for ever if the leader changed during it.
2. A leader whose port was cut, or that no worker reached, kept leading. Every job failed.
3. A committed segment's copy was missing with no disk fault, after a one-way cut and a failover. Seen once, in a log.
4. With one worker's data port cut, joins failed or stayed at 99%.
5. A leader cut from just the two holders of a file kept leading. Seen in a small run at dccb0df.
6. A load failed when one worker lost its disk, and claimed after 2.9 s that 60 s had passed.
7. Scratch files that could not be deleted during I/O errors stayed for good.
8. A load waited for a dead holder until its patience ran out.

The last run showed only 7 and 8.

## Checks that were wrong

- **Too weak.** Copies were counted only after a storm, and after the export. Reading makes the cluster notice a missing copy and mend it, so
  finding 3 passed the checker. Now the disks are searched before the export, and right after commits too.
- **Too weak.** A join whose input was replaced meanwhile was excused any failure. That hid one of the failures of finding 2. Now the error must name that table.
- **Wrong.** I demanded two sound copies of a result although one had its bits flipped after its sync and before the commit. Nothing promises that a commit
  reads the copies again. A flip now counts from the submit. A wipe before the commit still excuses nothing, and the export must still succeed and be right.

## The second audit

It too used only the documents and the binary. The engine had gained homes, broadcast, filters and windows, and tables of 10 MB reach none of them for sure.

### Large tables

Larger tables in every cluster would have changed what each seed does, and a large join costs about 10 s of CPU against 2. So large clusters are a second
series, and the small ones are as they were. Their links are three times as fast, so that faults still fall within the joins. No limit of the checker changed.
One in three has 2 MiB of scratch. They must be separate, since short scratch turns homes off.

A random kill seldom meets a hot key's claim, which is short. So three new faults follow the leader's log, and strike the worker that has just been given one.

### Two checks made stricter

The guarantees say that a join reads its tables as they were at the submit. The checker took the old input or the new, and excused a failure if the input was dropped.
Now a job that was seen running before the change must give the old answer, and no job that was seen running is excused. Scratch is now measured too.

### The earlier corrections, reviewed

| Correction | As strict? |
|---|---|
| Search the disks before the export, and after commits | Stricter. A file that is on no disk is left out of the count, so it rests on exports being the stored bytes. They are: 997 exports of run 4 had a count. |
| A failure must name the replaced table | Stricter, but still short of the guarantee. Tightened above. |
| A bit flip counts from the submit | **Weaker**, with reason: no document promises to read copies again at the commit. It is wider than it need be. Any flip on any one worker excuses every single copy of every table submitted before it, even if the flip hit scratch. Nor are those tables then read with a machine down. They must still be readable and exact. |

The simulator's oracle is judged from [its journal](simulator.md) alone.

| Correction | As strict? |
|---|---|
| A spare copy need not be in the catalog | Weaker, and harmless to results. It no longer finds a leak of such copies while the table lives. Promise 14 finds only those that outlast the drop. |
| Patience and the time limit run from the last new thing sent, joined, copied or covered | Weaker in time, and true to the documents, since resent bytes still do not count. There is no bound on a whole run any more, so a job that crawls passes. |
| A failure is fair if one scan outlasts the patience and nothing new moved | **Weaker than the promise was.** Enough survives, and the join fails. The promise was narrowed to fit: the guarantees now say that patience must be longer than one scan or join. |

All four that were weaker [have since been tightened](patience.md). [The third audit](#the-third-audit) says how far.

The history has a fourth, "Accept that a load fails when an upload is truly lost" (`fb3fb4a`), which that journal does not explain. Promise 8 still demands that a load survive one lost worker.

### What went wrong in the run itself

- It read whole results into memory, and grew to 1.8 GB. Every client is started by a fork, so a call came to take 2 s and faults landed late. Run 3 was stopped for that. Hashed in pieces, it held 0.2 GB.
- Run 4 found two paused workers dead, with nothing in their logs. The shell that had started the run in the background had ended during that pause. A stopped `sleep` died of SIGHUP
  in the same way, and a running one lived. The workers' own exit status was not recorded. Later runs kept their shell, and did not see it again. The check was left as it is.

### Its runs

| Run | Commit | `chaos run` | Joins | Committed | Of those, exported | Exports compared | Violations |
|--:|---|---|--:|--:|--:|--:|--:|
| 1 | 583d554 | `--seed 6 --joins 0 --large-joins 24 --rounds 2 --parallel 3 --fault HotRec` | 28 | 25 | 19 | 31 | 0 |
| 2 | 583d554 | `--seed 6 --joins 0 --large-joins 32 --rounds 2 --parallel 4` | 37 | 34 | 32 | 50 | 0 |
| 3 | 0baf403 | `--seed 7 --parallel 9` | 466 | 378 | 330 | 576 | 0 |
| 4 | 269437b | `--seed 8 --parallel 9` | 1051 | 875 | 760 | 1411 | 2 |
| 5 | 269437b | `--seed 8 --fault Pause:Both --joins 48 --large-joins 0 --rounds 4 --parallel 3` | 48 | 5 | 5 | 8 | 0 |
| 6 | 269437b | `--seed 8 --cluster 5` | 32 | 25 | 20 | 32 | 0 |
| 7 | 7b3ff16 | `--seed 8 --parallel 9` | 1051 | 865 | 760 | 1418 | 0 |
| 8 | c31dbb0 | `--seed 1 --joins 36 --parallel 3 --rounds 3` | 49 | 43 | 31 | 53 | 0 |
| 9 | 98a3fed | `--seed 8 --parallel 9` | 1051 | 870 | 759 | 1411 | 0 |

Runs 1 and 2 tried out the large clusters before they were committed. Run 3 was stopped early, because the run itself had become slow. The two violations of run 4
are paused workers found dead, most likely of a SIGHUP from outside. Every export was compared with DuckDB. A result that a racing client replaced or dropped
before anyone had read it had only its reported row count compared. The machine was busy, with a load of 50 to 95 on 32 cores through runs 3, 4 and 7.

Joins that reached each mechanism, by run. In brackets are those during which a fault was in force.

| Mechanism | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Homes | 9 (8) | 6 (6) | 21 (15) | 68 (56) | 0 (0) | 0 (0) | 69 (57) | 0 (0) | 67 (53) |
| Broadcast | 0 (0) | 2 (2) | 3 (3) | 29 (26) | 0 (0) | 0 (0) | 29 (27) | 0 (0) | 29 (27) |
| Filter | 0 (0) | 6 (6) | 5 (4) | 37 (31) | 0 (0) | 0 (0) | 39 (33) | 0 (0) | 36 (30) |
| Windows | 7 (7) | 8 (8) | 23 (22) | 119 (106) | 0 (0) | 0 (0) | 118 (105) | 0 (0) | 119 (107) |
| HotKeyCut | 14 (13) | 17 (15) | 72 (62) | 220 (193) | 0 (0) | 0 (0) | 221 (194) | 0 (0) | 226 (200) |
| Resumed | 3 (3) | 5 (5) | 28 (28) | 165 (163) | 0 (0) | 5 (5) | 167 (163) | 2 (2) | 159 (158) |

In run 9, 356 faults of 57 kinds were in force during a join, and each kind at least twice. `docs/audit.md` at d851dec has each kind's count in each run.
In run 4 no worker passed its `--memory` by more than 38 MiB, and scratch peaked at 1.5 of 2 MiB.

## The third audit

It held each restored check against its first version in the history. The list of promises was brought up to date from the documents.
The engine's code was read only afterwards, to trace failing seeds.

### The restored checks

| Check | As strict as at first? | What was done |
|---|---|---|
| A failure is fair if one scan outlasts the patience | Yes. The excuse is gone, and the line is as it was. | |
| Every stored copy is listed | Yes, and an unlisted copy no longer makes up a shortage. | |
| No job runs after 1,500 s | Yes. Sluggish seeds get more, but they are new. | |
| The derived bound is skipped while a join depends on a worker that never heals | Yes, since that bound is new, and the 1,500 s still apply. | |
| A redo is a second workload | Too generous. Any redo earned it, with a second patience. | Only after a sum that truly was wrong, and only the work. |
| A ledger with no entry for the patience and 60 s has hung | **No.** It had not been restored at all. | Restored, but for the two cases below. |
| Steps of scans and joins are progress, for each window, and afresh after a gain | **No.** It loosened that clock further, for every seed, and hid seed 51972. | Steps count only in sluggish seeds. |
| A retirement ends in 50 s | **No.** Any copy, by any worker, over any link, excused it, and it was then called off. | It must end: in 50 s, or in the time to send the leaver's files twice over the slowest link, if that is longer. |
| An attach leaves no file out, in the simulator | Stricter. | |
| The chaos run passes `--allow-absent-workers` after two losses | Yes: it still demands the whole table. But it counted retired machines too. | Only while `status` shows two workers that are not up. |
| A flipped copy counts as found | Stricter for all other copies. **Weaker** for one that is flipped between its write and the commit. | Left. The engine would have to read the whole result again before each commit. |

The first version of the ledger's clock cannot hold in two cases, which still run from the last thing done for the first time.

- **A link is slowed.** One transfer can outlast the clock, and the join must not fail. Seeds 23806, 63261, 96288 and 99031 broke it, all with a link slowed for good.
- **Too little survives.** The job goes on scanning, fetching and writing what it can. In four such seeds, with 120 s of patience, it failed 190 to 303 s after its
  last entry or fault. `simulate seeds` now counts these, as "work that was never logged put off a failure".

The 50 s of a retirement cannot hold either. In seed 500001422 the leaver's file of 61 MB needed two copies in a row, of about 30 s each.

### The bound was wrong

Seed 1000001149 has 3.39 MB of input, whose runs take 4.40 MB. One worker, with 0.85 MB of scratch and one thread, is left to scan nearly all of it. So any schedule scans
six times, at 135 s each. The bound allowed one scan and one join, three times over, which is six such passes. A perfect schedule would have used all of the slack.

The bound now adds the scans that scratch forces: the runs' bytes over one worker's scratch, rounded up, less one. They are added once, and not three times. With ample scratch that is nothing.
For this seed it makes 1,696 s of 1,023 s. The engine is not blameless: it gives claims to a worker whose threads hang, and goes back a window for them.
The audit changed this check itself, so it had [a second reader](#the-second-reading).

### What it found

Running 20,000 seeds with departures and 6,000 sluggish ones, more than before, found most of these. None made a result wrong.

| Seed | What happened | Cure |
|---|---|---|
| 500014861 | A worker with nobody to hand over to retired with claims open. Nothing freed them, and the join failed although enough survived. | They are revoked. |
| 1000002385, 1000002583 | A join failed with no fault. As its window narrowed, a heartbeat on its way set a dropped scan's steps as the mark for the new one. | Steps are ignored for 2 s after a gain. |
| 51972 | A doomed job widened its window, for a gain from before it had narrowed. Narrowing again renewed its patience. | The gain must come after the narrowing. |
| 1000003362, 1000005907 | They exceed the corrected bound, and do crawl. Halving rounds a window down to half of what fits, and widening goes back to the size that failed. | [Bisect](patience.md#windows-that-crawl). |
| 1000003213 | A doomed job outlives its patience by one scan. Most likely a split's totals reset the marks, so a repeated scan counted again. | [Keep its mark](patience.md#a-failed-scan-that-counted-twice). |
| 500017078 | A retirement waits over 50 s for a copy of 7 s. It comes from a holder that is busy with a join, while the leaver idles. | [Ask the leaver](departures.md#a-retirement-starved-by-a-join). |

### Its runs

The runs had 12 of 32 cores, shared with other work, at a load of 45 to 700.

| Commit | `chaos` | Joins | Committed | Of those, exported | Exports compared | Violations |
|---|---|--:|--:|--:|--:|--:|
| 64cb762 | `run --seed 8 --joins 60 --large-joins 36 --narrow-joins 12 --departure-joins 24 --rounds 3 --parallel 8` | 191 | 156 | 150 | 257 | 0 |
| 0d8061d | `run --seed 8 --parallel 9`, which includes the narrow joins and the departures | 1478 | 1226 | 1140 | 2158 | **3** |
| 0d8061d | `delta --seed 8`, 128 rounds | 256 | 206 | | | 0 |
| 088bdb2 | `run --seed 8 --cluster 1004`, after windows were mended | 33 | 26 | 25 | 42 | 0 |

The three violations are joins that were too slow for promise 10, in one round with short scratch. No result was wrong, partial or lost.

| Commit | Check | Result |
|---|---|---|
| 0d8061d | `simulate seeds` | **1 of 100,000 failed**: 52530 |
| 0d8061d | `simulate seeds 20000 --from 500000000` | **1 failed**: 500017078 |
| 0d8061d | `simulate seeds 6000 --from 1000000000` | **3 failed**: 1000003213, 1000003362, 1000005907 |
| 0d8061d | `simulate check` | passed, with 956,361 states |
| 0d8061d | the quorum model, with its ignored tests | 8 of 8 passed |
| 088bdb2 | those five seeds, and 1000001149 | passed |
| 088bdb2 | `simulate seeds` | 100,000 passed |

Seeds were also run while the checks were being changed.

In the full run, these joins reached each mechanism, with those under a fault in brackets: Homes 62 (49), Broadcast 35 (32), Filter 29 (25), Windows 157 (143), HotKeyCut 277 (231), Resumed 110 (107).

505 faults of 63 kinds were in force during a join, and each kind at least twice.

**The full chaos run had three violations of promise 10**, all in one round of cluster 1004. Six joins shared 2 MiB of scratch, and one worker's data port was cut for good.
Three calls took 102 s, over 150 s and over 150 s, where 90 s are allowed. All kept advancing. One join's window fell to 2 of 226 partitions, and stayed at 2 and then 5 for 28 windows.
It scanned its input over 40 times, on a machine with a load of 250. The cut worker also kept getting claims, whose copies failed.
A window [now widens when another join ends](patience.md#windows-that-crawl). That cluster then passed, but at a lower load, so this is weak evidence. The full run was [repeated later](#the-second-reading).

**Seed 52530 failed.** Its two workers are cut from each other for good. The job went from window to window for 578 s, with 120 s of patience, and then failed.
It is one of those that too little survives for. The derived bound caught it only in the moment between its failure and the reply. It passes on 088bdb2, as do all 100,000, but no cure was aimed at it. There, 22 seeds put off a failure by work that was never logged.

## The second reading

Someone who wrote neither the engine nor its checks repeated the runs on b41ddc0. None broke a promise: 1,750 joins, 128,000 seeds and the model check.

The same reader held the oracle's changes in 94efbf2 against what they replaced. A throwaway build counted the seeds that need each allowance,
among the first 10,000 ordinary seeds, 4,000 with departures and 2,000 sluggish ones. It changed no verdict.

| Change | Sound? | As strict as what it replaced? |
|---|---|---|
| The bound adds forced rescans | Yes. Scratch really can force them, and the old bound left them out. | **No, with short scratch**, and the same otherwise. It assumes one scanner however many are healthy. So 1,516 of the 16,000 seeds get the time, and 2 need it, both sluggish. |
| Steps count only in sluggish seeds | Yes. It only takes excuses away, and no other seed needed them. | Stricter. Sluggish seeds keep a mark for each window, so a defect like that of 51972 could still hide there. |
| The ledger's clock is restored | Yes. With an exception it is the clock that it replaced, and without one it is the first. | Stricter, but for the last point below. **Weaker than the first version.** |

- The clock has a third exception: every sluggish seed. It is needed, by 186 of the 2,000.
- The other two are wider than their reasons. Any slowed link, or any job that cannot finish, excuses every job. One applied at some time in 1,386 of the 14,000 other seeds, and 2 needed it.
- A job that cannot finish is also exempt from the derived bound. While it does new work, only the 1,500 s of a whole run limit it. So seed 52530 passes and is not cured.
  Its last entry comes at 3.7 s and its last fault at 6.4 s, and it fails at 489 s, with 120 s of patience. The error is explicit, and the guarantees allow the delay. [The cause](patience.md#a-doomed-job-that-fails-late) has since been traced.
- During a retirement the clock allows the retirement's time in place of a shorter patience. That is a loosening, though each join is still held to its own patience.
  It applied in 16 of the 4,000 seeds, and none needed it.

### Its runs

These were on b41ddc0, after the last mends to windows. Each ran once, side by side on 24 shared cores, at a load of 29 to 150.

| `chaos` | Joins | Committed | Of those, exported | Exports compared | Violations |
|---|--:|--:|--:|--:|--:|
| `run --seed 8 --parallel 9` | 1480 | 1229 | 1142 | 2137 | 0 |
| `run --seed 9 --joins 0 --narrow-joins 60 --parallel 2` | 95 | 81 | 77 | 151 | 0 |
| `run --seed 9 --joins 0 --departure-joins 60 --parallel 2` | 103 | 82 | 79 | 159 | 0 |
| `delta --seed 9 --clusters 3 --rounds 12` | 72 | 56 | | | 0 |

In the full run, 499 faults of 63 kinds were in force during a join. These joins reached each mechanism, with those under a fault in brackets:
Homes 68 (59), Broadcast 35 (31), Filter 27 (23), Windows 127 (110), HotKeyCut 261 (223), Resumed 212 (207).
Cluster 1004 passed, but the load was lower than the 250 at which it had failed.

| `simulate` | Result |
|---|---|
| `seeds 100000` | all passed; in 22, work that was never logged put off a failure |
| `seeds 20000 --from 500000000` | all passed |
| `seeds 8000 --from 1000000000` | all passed |
| `check` | passed, with 956,361 states and 164,471,490 transitions |

Claims were then sized by the workers enrolled (82d8a4a). On 03408f6, which has that change, the same 128,000 seeds passed. The full chaos run was not repeated there. A shorter one,
`run --seed 8 --joins 60 --large-joins 90 --narrow-joins 12 --departure-joins 24 --parallel 9`, had 323 joins, 271 committed, 249 of those exported, 454 exports compared and no violation.

The whole of `chaos run --seed 8 --parallel 14` was then run once more at 82d8a4a, by that change's author and beside the test suite: 1,513 joins, and no violation.

## The fourth audit

A new list of promises was drawn from the README and the pages in `docs/`, and then held against [the old one](../docs/development/audit.md). The largest gap was of size, and not of kind.
No fault met a crowd while it lent a file. Replacing a coordinator, streaming, founding and the rule for folders had only scripted tests. Two series were added, and no old series was changed.

A crowd is 40 workers at 4 Mbit/s, of whom a new fifth crawls in each round. The strikes follow the leader's log, as those on hot keys do. In the last run 136 of 161 joins ordered a loan.
Up to 81d4938 the new series found no defect, in over 1,500 joins and 100 foundings. On eff4aff [one round in a crowd was too slow](#after-one-more-change).

### Each new check can fail

| Bug planted in the engine | Caught as |
|---|---|
| `cat` ends a short stream well | 2 and 5 |
| `attach` does not know unfinished files | 8 |
| No manifest is stored | 28 |
| `replace-coordinator` reports success and asks nobody | 54 |
| A loan on its way never ends | 8 and 10 |

The first and the last are kept in `planted/`. Our first bug for loans was **missed**, in two runs: it only kept a review from ending the loan of a dead borrower.
A borrower that returns has its loans recalled anyway. Under the two strikes that lasted, the joins still committed, in up to 95 s. We did not trace how.
So the series catches a loan that hangs a job, and not one that only delays it.

### What the simulator found

- **600012336.** [A stuck claim of one job shut out another](simulator.md#segments-that-are-accepted-at-once). Mended.
- **1000007655.** A scan for a later window enters no totals in the ledger. It counted as progress only through the claims that it fed, or if one split took a fifth of the patience.
  Here no claim was open, and one worker did short scans for two jobs in turn. The job failed 120 s after its last long scan. A crowd with short scratch would be exposed too,
  since it binds nothing until nine tenths are scanned. The scanned part is now among a job's steps, where it counts only while it sets records.
- **1000007964, left open then.** Each scan of the only copy takes 89 s and ends in a disk error. Another split's totals came in the same tick as the first error, but before it.
  That most likely wiped the scan's mark, so that the second try [counted again](patience.md#a-failed-scan-that-counted-twice), and the failure would come one scan late.
  Keeping the marks of all running scans would cure it, but might fail a sound job whose worker restarts. It was left.
- **1000010071, left open then.** Three jobs share 350 KB of scratch a worker, and their [windows](patience.md#windows-that-crawl) fall to one or two partitions. It was not traced further.

### Its runs

It was made by someone who wrote neither the engine nor its earlier checks, on 49c12f1. One defect was mended, and all was then run again on **81d4938**, with new seeds for chaos.
That commit passed everything but two sluggish seeds, which it [left open](#what-the-simulator-found). One more change to crowds followed, and [its runs](#after-one-more-change) had one round that was too slow. Each run was made once. Each `chaos run` had a virtual machine of 8 cores to itself.

| `chaos`, on 81d4938 | Joins | Committed | Of those, exported | Exports compared | Violations |
|---|--:|--:|--:|--:|--:|
| `run --joins 330 --parallel 6`, seeds 51 and 52 | 787 | 668 | 595 | 1093 | 0 |
| `run --joins 0 --large-joins 180 --narrow-joins 24 --parallel 4`, seeds 53 and 54 | 578 | 479 | 455 | 871 | 0 |
| `run --joins 0 --departure-joins 140 --narrow-joins 140 --parallel 6`, seed 55 | 364 | 317 | 293 | 583 | 0 |
| `run --joins 0 --reseat-joins 168 --parallel 7`, seed 56 | 227 | 183 | 174 | 494 | 0 |
| `run --joins 0 --crowd-joins 36 --parallel 3`, seeds 57 to 59 | 161 | 131 | 121 | 236 | 0 |
| all of those | 2117 | 1778 | 1638 | 3277 | 0 |
| `delta --seed 61`, 128 rounds | 256 | 202 | | | 0 |

836 faults of 88 kinds were in force during a join. Of those, 30 struck a lender, 18 a borrower and 34 a lending leader, and 21 were replacements. 16 foundings were struck.
Of 445 streams, 371 were whole and 74 ended in an error. These joins reached each mechanism, with those under a fault in brackets:
Homes 58 (53), Broadcast 15 (13), Filter 28 (26), Windows 152 (131), HotKeyCut 295 (269), Resumed 295 (293), Choke 129 (129), Loan 136 (136).

On 49c12f1 the same series had 2,486 joins, of which 367 were in crowds and 387 with replacements, and `delta --seed 41` had 256. There was no violation.

| Check | 49c12f1 | 81d4938 |
|---|---|---|
| `simulate check` | passed, with 956,361 states | the same |
| `simulate seeds 100000` | passed | passed; in 21, work that was never logged put off a failure |
| `simulate seeds 20000 --from 500000000`, with departures | passed | passed |
| `simulate seeds 20000 --from 600000000`, with one copy | passed | passed |
| `simulate seeds 16000 --from 1000000000`, sluggish | **3 failed** | **2 failed** |
| `./fuzz`, 100,000 cases for each of seven targets | passed | passed |
| the quorum model, with its ignored tests | 8 of 8 passed | not repeated; the quorum is unchanged |
| `planted/run` | 11 of 11 caught | not repeated |
| [real power loss](power-loss.md) on all of eleven machines | exact, both at 60% and just after the commit | not repeated |

After the first power loss the new leader found 424 segments in the ledger, of 762 in the end. After the second, one worker was left off for the export.

### After one more change

eff4aff changed when a crowd lends a file, and when it stops asking a choked worker. These were run on it, with new seeds.

| `chaos`, on eff4aff | Joins | Committed | Exports compared | Violations |
|---|--:|--:|--:|--:|
| `run --joins 168 --parallel 7`, seeds 71 and 72 | 463 | 384 | 700 | 0 |
| `run --joins 0 --large-joins 96 --parallel 4`, seed 73 | 122 | 100 | 169 | 0 |
| `run --joins 0 --departure-joins 72 --narrow-joins 72 --parallel 6`, seed 74 | 200 | 177 | 309 | 0 |
| `run --joins 0 --reseat-joins 144 --parallel 6`, seed 75 | 199 | 173 | 424 | 0 |
| `run --joins 0 --crowd-joins 36 --parallel 3`, seeds 76 to 78 | 157 | 124 | 232 | **4** |
| `delta --seed 81`, 128 rounds | 256 | 208 | | 0 |

The four violations are of promise 10, all in one round of seed 77's cluster 20000, and were left open by the audit. Four joins ran at once, eight workers crawled both ways, and three leaders in turn lost power
as they lent a file. The joins ended 102 to 104 s after the last fault, where 90 s are allowed. Two committed, and two rightly found their names taken. Workers were declared lost and came back again and again.
The cause was not traced. It is not known whether the change is to blame: 528 joins in crowds had passed on the two commits before it, and the round was not run again.

Commit 58c42e7 then bounded what a lender queues over all of its loans, which is the likely cause. Its author, and not the auditor, repeated the crowd's row on it with the same seeds:
157 joins, and no violation. Of the rest, only `./test` has been run on that commit.

The model check and the same 156,000 seeds had the same results as on 81d4938. The fuzzers, the planted bugs, the quorum model and the power loss were not repeated.

## The fifth audit

It began on 30cfa5a, which mended the two seeds that the fourth had left open. A new list of promises added 66 to 69.
It also found three things that the guarantees overstated: the waiting jobs are at most 64, a job is remembered only among the last 10,000, and `./test` plants no bugs and cuts no power.

### Its runs

Each failure led to a mend, and each mend to the whole audit again, with new seeds and those that had failed. [The audit](audits.md#release-01) has the commands.

| Commit | Seeds of `chaos run` | Joins | Committed | Exports compared | Violations | `delta` | Planted bugs caught |
|---|---|--:|--:|--:|---|---|--:|
| 30cfa5a | 77, 101 to 110 | 2284 | 1916 | 3477 | 1, in seed 103 | seed 111, clean | 10 |
| 092ab45 | 77, 103, 201 to 210 | 2599 | 2178 | 3938 | 1, in seed 205 | seed 211, clean | 10 |
| df8d781 | 77, 103, 205, 301 to 310 | 2873 | 2399 | 4372 | 1, in seed 205 | seed 311, clean | 11 |
| 005f74b | 77, 103, 205, 401 to 410 | 2872 | 2388 | 4294 | 1 in seed 205, and 7 in seed 407 | seed 411, clean | 11 |

On all four, the model check, the 156,000 seeds, the fuzzers, the quorum model and the power loss passed. No result was wrong, partial or lost.

### The allowance for giving way

Joins that are short of scratch now [take it in turn](patience.md#joins-that-share-short-scratch), and the oracle lets one that waits borrow an older one's progress.
To see what that excuses, we planted six bugs in the turn-taking of 30cfa5a. Each met the first 4,000 ordinary and 2,000 sluggish seeds, with and without the allowance.

| Bug | Seeds that fail without it | With it |
|---|--:|--:|
| none | 10 | 0 |
| A join that has given way never goes on | 63 | 63 |
| Short joins all give way to each other | 48 | 48 |
| A join that fits gives way too | 11 | 3 |
| A join gives way to one that has stalled | 10 | 0 |
| A join gives way to one that fits | 10 | 0 |
| A join gives way in mid-window | 10 | 0 |

Both hangs fail as many seeds as before. The last three bugs only delay a join, and the old oracle failed no more seeds for them than for sound code.
So the allowance is sound. It is weaker in one way, which the new rule needs: a narrowed join that has begun nothing may sit still for as long as an older narrowed one advances.
Since 092ab45 the engine waits less than that, and the oracle does not hold it to the shorter wait.

### Slow rounds with short scratch

On 30cfa5a, cluster 1004 of seed 103 broke promise 10. One worker was slow inbound and cut from another, for the whole round. The cluster stood idle for most of it.

- In window after window, a claim or a copy between those two waited 9 to 20 s. A worker reports a cut for only 5 s, so the leader kept ordering copies across it.
- `even` and `weighted` kept giving the slow worker its share.
- Taking turns put those waits in series. The late join gave way for about 67 of its 109 s. For ten of those, the older join had only copies left, and needed no scratch.

To learn whether the turns are to blame, we ran that cluster eight times on each commit, four at a time, on one machine for each.

| Commit | The longest join of each run, in seconds | Runs that broke promise 10 |
|---|---|--:|
| d851dec, which shares scratch | 40, 42, 46, 46, 52, 55, 59, 67 | 0 |
| 30cfa5a, which takes turns | 35, 51, 57, 59, 80, 83, 94, 103 | 2 |
| 092ab45, which waits only for scans | 41, 41, 47, 47, 49, 54, 56, 70 | 0 |

On 092ab45, the same cluster of seed 205 failed. One worker was cut from two others, of which one was slow. A join stood still on that cut three times, for 15 to 20 s each.
This fault was older than the turns. [Its mends](patience.md#a-cut-that-was-forgotten) took two commits. The run ends a call at 150 s.

| Commit | The longest join of each run, in seconds | Runs that broke promise 10 |
|---|---|--:|
| d851dec | 93, 108, 110, 119, 120, 125, 138, 150 | 8 |
| 092ab45 | 68, 104, 113, 125, 131, 141, 150, 150 | 7 |
| df8d781, which remembers a cut | 106, 106, 109, 129, 132, 146, 150, 150 | 8 |
| 005f74b, which reports an avoided peer | 53, 60, 62, 63, 64, 70, 92, 98 | 1 |

The 90 s run from the last fault, so the join of 92 s passed. Seed 205 failed once more in the audit of 005f74b, by 1.4 s, in a join under `weighted`.
What was left was [traced later](patience.md#the-stalls-that-one-log-did-not-show), and [the sixth audit](#the-sixth-audit) ran the cluster again.

A wrong guess: on df8d781 the auditor counted only the claims that were fetched, and blamed the slow link's share. The claims that the cut worker never fetched were the cause.

### A client that does not wait

In cluster 10002 of seed 407, all nodes lost power. That was to last 5.7 s, and took 25.6. The run itself had grown to 1.8 GB, which probably made it slow to start them again.
Seven submits reached no coordinator, and gave up with exit code 3 after [the 14 s that a silent cluster gets](client.md). Their patience was 60 s.
So three broke promise 8, and four promise 9. The rule was old, and the guarantees had left it out.

Since 95c156c a job that is given a `--patience` waits all of it. The check was not changed. That commit had a shorter audit, with seeds 501 to 504 and that cluster: 895 joins, of which 741 committed, and no violation.
The model check and 26,000 seeds passed too. It had no crowds, no `delta`, no fuzzing, no planted bugs and no power loss.
The cluster that had failed passed, but its outage took only 6 s, so that shows little. With the coordinators killed by hand for 25 s, joins with 60 s of patience committed after 28 s.

The same trial found what the mend missed. `export`, `cat` and a join of folders in S3 still gave up after 14 s of their 60. Readers keep the old limit on silence.
A join of folders in S3 first asks whether its job is known, and that question always got 14 s. It has had the job's patience since 59287f6, and readers have had theirs since 7fdbed3.

### A planted bug that was missed

The check of `end-a-short-stream-well` was one round, in which two workers are paused until its joins have failed. That took 14.7 s, on both 30cfa5a and 092ab45.
Its one stream had 5 s of patience, but tries each holder before it looks at the clock. It was still waiting when the workers woke, and ended whole, so the bug never ran.
The checker was not blind: a whole reseating series against the same bug had 26 broken streams, and caught each as 2 and 5.
The check now has three rounds. It caught the bug in five runs of five, and passed on sound code.

### Power loss

On each commit, all eleven machines lost power at 60% of a join, and again within a second of another join's commit. One worker was then left off for the export. All eight results were exact.

| Commit | Segments that the new leader found in the ledger | Segments on two machines after the commit, with equal MD5 |
|---|---|---|
| 30cfa5a | 429, of 806 in the end | 633 of 633 |
| 092ab45 | 417 of 784 | 698 of 698 |
| df8d781 | 473 of 808 | 684 of 684 |
| 005f74b | 411 of 751 | 682 of 682 |

## The sixth audit

It was of 7fdbed3, and `docs/audit.md` at 74a4ccd has its figures. A new list of promises added 70 and 71.
The chaos run had 3,124 joins and no violation. One seed of the simulator failed.

Cluster 1004 of seed 205 was run eight more times. Its longest joins took 44 to 67 s, where 90 s are allowed.
All three coordinators were also killed by hand for 25 s. With 60 s of patience, `export`, `cat`, `head`, `load` and both kinds of `join` succeeded after 27 to 28 s.
Those that were tried with 20 s gave up after 20 s, and those with no `--patience` after 14 s.

In the first power loss, the new leader found 406 segments in the ledger, of 751 in the end. After the second, the disks held 691 segments twice, with equal MD5, and the result had 691 files.

### A failed scan that counted as progress

In seed 74082 a join could not finish, and one worker's scans failed on a full disk every 8 s. The leader heard one of them at step 1, at 15.9 s. At 86.3 s it heard a retry at step 2.
A scan is progress once it has been the furthest for a fifth of the patience. That clock was cleared only by a heartbeat with fewer steps, and none had come.
So a scan of a quarter of a second seemed to have led for 70 s, and the patience began again.

| Code | The join fails at |
|---|--:|
| 7fdbed3 | 206.4 s |
| without the race of claims that wait across a cut | 190.2 s |
| with a failure clearing that clock, as in f88e054 | 151.5 s |

The oracle allows 200.5 s. The seed passed without the race, so the race was the first suspect. That was wrong: it only moved the timing. The flaw dates from c04b6bd.

### A doubt that was not borne out

The leader notes that a worker waits across a cut once for all jobs. So a doomed join that keeps pulling from a silent peer might keep new claims from a sound join beside it.
We silenced the data port of one worker of five, which had the only copy of some input, and left a join waiting for that. Beside it, 23 joins with short scratch ran in turn.
They took 2.2 to 5.6 s, and 2.5 to 5.6 s on a debug build without the race. That is one trial on loopback, and we did not log whether the rule fired.

## An upload that outlived its table

At 0be58e9 the short chaos run of `./test` broke promise 14, once. A worker kept one file of 200 kB, of a table that had been loaded and dropped while that worker heard nothing.
The load had gone on without it. When the cut healed, the worker listed its store, and the leader would have had the file deleted if it had been on that list.
So it landed later. The client had exited by then, but its kernel still had the end of the upload to send.

The leader swept a job's files when the job ended, and a worker's when it connected. Nothing covered an upload after both, and the file stayed until the next session.

1. **List every store now and then.** That covers causes unknown too, but each listing costs the leader a pass over all files. Not built.
2. **Refuse uploads for jobs that are not running.** Workers are not told of loads, and one that is cut off could not be told of their end. Not built.
3. **Report each upload.** The leader sweeps that job on that worker, unless the job is still running. Kept.

## The seventh audit

It was of 06c1707, and [the audit](audits.md#release-01) has its figures. Audits of 69dd343 and 0be58e9 had been cut short, the first by [a leader that could not be relieved](handing-over.md#a-leader-that-could-not-be-relieved).
A new list of promises added 72 to 76. The chaos run had 3,777 joins and no violation, and every other check passed.

In the power loss at 58%, the new leader found 339 segments in the ledger, of 791 in the end. In the other, power went within a second of the commit.
The disks then held all 707 segments twice, with equal MD5, and one worker was left off for the export. A third loss came 9 s after a commit, because a join that was meant to be running had a mistyped flag. All three results were exact.

### A deaf leader, by hand

Three coordinators and four workers ran on loopback. During a join, all packets to the leader's port were dropped for good, and a follower went down. A second join was then submitted. Both had 60 s of patience.

| Commit | The follower is | For | `status` answers, after its return | The two joins |
|---|---|--:|--:|---|
| 69dd343 | killed | 20 s | not in 98 s | exit code 3 |
| 06c1707 | killed, emptied or paused, or killed 3 s after the cut | 15, 20 and 25 s each | 4.3 to 4.6 s | exact, in all twelve trials |
| 06c1707 | killed | 100 s | 4.5 s | exit code 3, after their patience |

In the last row two coordinators of three were running, and no join could go on. The one that can be called cannot ask the other for its vote. So a majority must be one that can be called.

### The late upload, reproduced

Its cause had only been inferred. So one worker of three advertised a relay, which let each handshake through and held back the rest. The load went on without that worker.
The worker was paused until the table had been dropped, and then woken. Four seconds after its return, the relay let go.

On 0be58e9 the file landed, and was still there two minutes later. On 06c1707 two files landed, and were gone 8 s later. When the relay let go before the worker woke, neither commit left a file.

### A version that was not raised

06c1707 added the report of an upload before the last kind of event, and so renumbered that one. Protocol version 8 dates from 0be58e9, and was kept.
With workers of 0be58e9 and coordinators of 06c1707, no worker was shown as up. Each logged some 2,400 lines in half a minute, as its sessions began and ended. No error named a version.
Only 0be58e9 is affected, since older commits have a lower number. A test that pins the bytes of each message to the version would have caught it.

`protocol/tests/version.rs` now does, and it fails with the messages of 0be58e9. It pins how far each decoder reads into 20,000 fixed inputs. A sample of every message
would be exact, but whoever forgets the version would forget the new sample too. It misses two like fields that swap places, and the messages of the quorum's own votes.
We did not raise the number. Version 8 is what 06c1707 speaks, no release had another, and so the engine that was audited and measured stays as it is.

## After the first changes for 0.2

These are short runs by the authors on a busy machine, with development builds. They are not an audit.

| Commit | Check | Result |
|---|---|---|
| `48d3c7a` | chaos, seed 2065031534, 460 joins | No violation, but the run itself failed in cluster 6. |
| `47f2602` | chaos, seed 754289020, every series, 543 joins and 1,025 exports compared | No violation. It included lost racks, unmounted inputs, rot, full disks during a commit, and 14 losses of every coordinator. |
| `47f2602` | chaos in S3, 32 joins | No violation. |
| `47f2602` | 24,000 simulator seeds of four families | One failed, and the check was wrong. |

Three things went wrong, and none was a wrong or lost result.

- **The run restored a coordinator's backup by moving it.** A second restore of the same disk then found none. It now copies the
  backup, and cluster 6 passes with the same seed.
- **In seed 9859 a worker was paused before it had ever enrolled.** An attach with `--min-copies 2` saw one copy of a file and
  refused, which is right. The check allowed that only after an input was lost. It now also allows it while a worker that has a
  file of that table has never enrolled. A reviewer found the first wording too wide, since it also excused retired workers.
- **The page listed a slow worker above a dead one.** Behind a link of 200 kbit/s with a queue of several seconds, the slow worker was
  briefly shown as lost, and any absence then ranked as high as a permanent one. The page now sorts by the length of the absence.
  We did not find out whether that brief silence is more common with the new scheduler: it was seen in one run of seven.

## A client that gave up a moment too early

One run of the short chaos tests in CI reported three violations, and three clients that exited with 3. The lines that named the violations
were not kept, so `./test` now repeats every failure at its end. That cluster kills all workers but one, at about the time when its
three joins end. Twelve repeats passed, but 528 joins with only that fault showed the same exit code in two clients at once.

If the workers die between a commit's log entry and its witnesses, the leader holds every reply about a job. One witness is enough once it has
declared the others down, which takes 10 s. But the clients' stall timeout was also 10 s, and their polls had begun before the kill. So all
three gave up just before the leader could have answered, and said that they could not know the outcome although a quorum was there.

The checker could have been told to accept that, since exit code 3 was honest. But the answer was a second away, so the client was at fault. It
now waits for at least twice the detection time after the leader first says that witnesses are missing. A test holds a commit in that
moment with failing disks, and then kills the workers.

Those 528 joins had one other violation, at a load of 200 on 32 cores. Four joins that could not finish took up to 52 s to fail, where the checker allows 40,
because the last worker was still scanning their other files. We left both sides as they are. Work that can be done counts as progress on purpose, so that
two workers that restart early in a long join do not fail it.

## After table formats, twin tasks and the single estimator

These are short runs of a development build of `40f3f32`, and not an audit.

| Check | Result |
|---|---|
| chaos, seed 2292325912, every series, 544 joins and 1,037 exports compared | No violation. |
| 25,000 simulator seeds of five families | **Two failed, and the engine has not been mended yet.** Neither gave a wrong result. |

- In seed 1000001393, on very slow processors with a stall timeout of 8 s, a join that could have finished failed with "its tasks do not advance".
- In seed 600003917 the only holder of a file has a full disk, so the join cannot finish. It keeps giving that worker scans and tasks, and had not
  failed by the time that the check allows. Seed 800002544 showed a similar late failure in an earlier build.
