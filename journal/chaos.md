# The chaos run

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

All four that were weaker [have since been made strict](patience.md).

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

[The audit](../docs/audit.md#runs) has, for each run, the count of every kind of fault that landed and of every mechanism reached.
In run 4 no worker passed its `--memory` by more than 38 MiB, and scratch peaked at 1.5 of 2 MiB.
