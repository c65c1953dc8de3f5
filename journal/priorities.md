# Priorities: hold work in the leader, and let only small joins pass in the workers

## The problem

Four joins ran at once, with equal shares, and the rest waited in order. So an urgent join beside a backfill took 1.6 times its time alone, and a join of 0.1 s waited a minute behind four large ones.

## Options

Only the last two were built. The others were reasoned from the code.

| Option | Verdict |
|---|---|
| Close the backfill, and open it again later | Its accepted segments survive, but its runs do not. That is a whole scan for each urgent join. |
| Rank every queue of the workers | It would fill every gap that the urgent join leaves. But links are shared by TCP, and not by our queues, so the backfill's uploads would still take half. Strict ranks also starve, so each queue would need its own ageing. |
| **The leader gives the backfill no new scan or task** | Work is already bound late, so little is open at any time, and nothing is thrown away. It is one flag in the scheduler. |
| **A small join goes to the head of the workers' queues** | Holding would let a stream of tiny joins stop a large one, and a tiny join would still wait for what is open. Its work is bounded, so it needs no ageing. |

## Details that mattered

- **A turn lets work begin, and the work may end later.** A turn that had to finish a task would starve a join with long tasks. Since a turn may give each worker a whole task, a hold lasts twelve tasks if that is more than twelve turns.
- **A turn is counted only once lost scans are made up.** With fixed turns, an audit that killed one of four ephemeral workers every 10 s, under a stream of urgent joins, saw a backfill stay at or below 21% for five minutes: its runs vanished as fast as its turns made them.
  Freeing a join as soon as it loses runs would slow every urgent join that meets a loss, so the hold keeps its length and the turn grows. A new pass looks like such a loss, so its turn lasts for its scan.
- **Only a join that moves, and has work for half of the workers, holds others.** Otherwise one stuck or narrow join of high priority would idle the cluster.
- **A pass that fills the scratch is not held**, since the urgent join may need that room. Nor is a join that a leaving worker must hand over.
- **The bound on tasks that wait for a scan was for all jobs together.** A backfill that is held in its scan would have kept that budget, and left the urgent join one task at a time. It is now for each job.
- **Places.** Extra places for urgent joins alone could keep an old join from ever starting. So a join also starts once fewer than four *older* ones are open, which needs no memory of who passed whom.

1,500 simulated runs with two to six joins, random priorities and deadlines, and the usual faults kept every promise. The oracle was not changed.

## The first run, which the store's costs drowned

One run of each, with a debug build on a busy machine: 10 workers at 40 Mbit/s with 50 MB each, through the realistic store.

| Join | Alone | Beside the rivals |
|---|--:|--:|
| A quarter of the backfill | 26.9 s | 43.8 s |
| Four small files, behind four joins of 91 s | 2.6 s | 4.0 s |

The urgent join's scan was hardly slower: 5.5 s against 4.8. Its links then stood nearly idle, alone as well, since its 465 tasks of 250 kB made two uploads each at a limit of 8.75 a second for each worker,
and were then merged. Holding work cannot mend that.
The tiny join spent 1.4 s of its 2.6 after its last task, in requests to the store that follow one another.

## At the standard size

One run of `urgent` with 0235cd2c, optimized, on a quiet machine. All three results were right.

| Seconds to the end of | Alone | Beside the backfill | Ratio |
|---|--:|--:|--:|
| the scan | 8.1 | 9.2 | 1.14 |
| the last task | 23.4 | 27.0 | 1.15 |
| the commit | 33.2 | 55.5 | **1.67**, against a bar of 1.15 |

Holding does its part, and merging undoes it. Alone, the join left 1,526 files. Beside the backfill it merged them into 16, and a join that merges holds nobody.

Now a job holds others while its merging has work for half of the workers, and for 6 s after it last had. [With larger tasks](round-trips-to-a-store.md) the join takes 15.8 s alone and 19.0 s beside the backfill, which is **1.20**.
In that run the 6 s began only after the last task, and the links show the backfill starting again while the last tasks ran. Those are now covered too, which has not been timed.

## The rules in use

As of release 0.2.

- A more urgent join *holds* the others while it advances and has work for half of the workers, merging included, and unless it is small, for 6 s more, in which it can commit. A held join finishes the scans and tasks that it has begun, and begins no more. It says so, and its stall timeout does not run.
- Nothing starves: a held join gets a turn of 2 s after every 24 s, or less often if its tasks are longer than that. A turn is extended by the time to scan again what lost workers had scanned.
- A join of up to 4 MiB for each worker passes the queued work of larger ones, and only a higher priority holds it.
- Four joins run at once. Up to six more start if they are more urgent or small, unless they and four others have hundreds of columns or thousands of splits.
- If the workers have no memory to open a more urgent join, a less urgent one is closed for it. That one keeps what it has joined, and scans again later. It is closed at most twice.
- A join that is short of scratch is held only between its passes. Merging a result's files is never held.
