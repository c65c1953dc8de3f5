# The leader of 4,000 workers

The targets, for 64 TB on 4,000 workers and 640 TB on 2,000: under half a core, no call of over 0.5 s, and a new leader at work within 10 s.
**Only the first is met, and only by the leader's logic, without its connections.**

## The choice

The leader could be split over threads, or over a tree of deputies. But profiles showed that its time went into a few passes over every split, task or worker, made for each event.
Removing those keeps it one deterministic state machine, which the simulator depends on.

| What was slow | Now |
|---|---|
| Asking whether every split has a holder | A counter. |
| Placing a copy went through all workers. | It tries the holder's partners first. |
| Finding a task's rivals went through all tasks. | An ordinary task is held only against speculative ones. |
| Reviews of tens of thousands of open tasks, at every tick | They are 50 µs apart for each open task, up to a round. |
| The stall detector noted counts that the next gain erased. | From 32 workers, it skips them within a heartbeat of a gain. |
| The list of members was built and encoded for each session. | It is packed once for each roster. |
| An attached table of a million files was encoded every 30 s, only to prove too large for a manifest. That took 3 s. | That is remembered. |
| Before a commit, each batch of reading back waited for the next attempt, about 40 s in all. | The next batch follows at once. Its answer never counts as a confirmation. |

## Figures

The cures were measured together. These are single runs of `simulate scale --workers 4000`, side by side on one machine of eight cores:

| | Seconds | Segments | The leader's CPU s | Its longest call |
|---|--:|--:|--:|--:|
| before | 298 | 283,425 | 309 | 2.51 s |
| after | 292 | 147,622 | 78 | 1.26 s |

Part of the gain comes from [larger tasks](four-hundred-machines.md#the-causes-and-their-cures). A call is now a batch of at most 128 inputs, as in the coordinator, so calls do not compare with older figures.

`simulate standins --workers 4000 --kill-at 0.3` ran twice, with three real coordinators and all the stand-ins on those eight cores, beside other runs.
The coordinators together used 0.86 and 0.91 cores, and the largest took 988 MiB. The join resumed 16.0 and 16.4 s after the kill, and the commit took 9.2 and 7.6 s.

No projection of 640 TB was run to its end. In the part that ran, before the last cures, the leader used about 0.12 cores. Planning was one call of 3.2 s, and a review of the senders took up to 1.3 s.

## What is left

- Planning runs on the leader's thread, and a review of the senders visits every split in one call. Both should be cut into steps.
- A heartbeat lists a flow for each recent sender. Real workers would send about four times as many as the stand-ins do.
- A worker keeps at most 1,100 idle connections. With more senders it now closes the newest, since pulls go round all senders and the oldest is needed next. No real run had that many.

## 640 TB on 2,000 workers

Three real coordinators now attach, plan, fail over twice and commit. Before [B421](bug-b421-a-large-attach-costs-the-term.md) and [B422](bug-b422-passes-over-all-splits-stick-the-leader.md) were fixed, they never ended.
**Both bars on time are missed.** This is one run of `simulate standins --workers 2000 --gigabytes 640000 --speed 10 --kill-at 0.1,0.5`, on a rented machine of eight cores that ran nothing else.
The stand-ins work ten times as fast as real workers, and their one thread was full.

| | | Bar |
|---|--:|--:|
| Attaching 1.25 million files | 23 s | |
| The join, and its segments | 714 s, 1,084,013 | |
| Resumed after each kill | **28.3 s, 15.1 s** | 10 s |
| The leader's longest silence | 14.8 s | |
| All coordinators' cores, and the largest one's memory | 1.38, 3.7 GiB | |
| Sent and received by the leader | 9.8 GB, 3.0 GB | |

In the first failover, the winner of the election took 7.5 s to begin to lead, and lost its term a second later. We did not find out why. The catalog's lock is the suspect, since snapshots and new leaders hold it while they copy a million files.

The longest calls are CPU seconds of the projection, on our own busy machine. Its load was about 130 before and 50 after, which explains some of the gain.

| Call | Before | After | What changed |
|---|--:|--:|---|
| Choosing samples, twice | 1.5 | under 0.5 | It shares out 32,768 splits, and not all. |
| The plan | 2.0 | **1.3** | It makes two passes in place of eight, and sorts without allocating. |
| The join's start and first review | 2.2 | **1.5** | The holders are counted in a bitmap. |
| A later review | 0.6 | **0.5 to 0.8** | nothing |
| Publishing an attach | 4.6 | **3.6** | nothing |

The bar is 0.5 s. What is left is cache misses, a few for each file and pass. Planning must move to another thread, and a review and an attach must be cut into steps.

A new leader sends every worker the sources of all splits. Sizes were most of that list, so a long one now has each owner's mean. That was not measured by itself. With uniform keys the splits have no owners, and by arithmetic the list takes about 25 s of the leader's link.
