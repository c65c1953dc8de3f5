# A review of the oracles and tests that were widened after a failure

A model that wrote none of them read each change, its stated cause and today's code, beside [the guarantees](../docs/reference/guarantees.md).
It asked whether the old test was wrong, and whether the new one lets anything else pass. Only K56 was also run.

| Id | Change | Verdict |
|---|---|---|
| K54 | Any progress counts beside a hot key on an uncut side | justified |
| K54 | A commit may hang with fewer than two sound, stable workers | **too loose** |
| K54 | A stage may be repeated with no check that it was lost | **too loose** |
| K56 | P38 skips joins that were held | was too loose, and is narrowed |
| K57 | Two tests of pulls mark every sender as met | justified, with one gap |
| K58 | Two tests of refreshes lose all files in place of one | **too loose** |
| K58 | The other six | justified |

## K54: the simulator

**The hot key.** One task must take all rows of that key, and adds nothing to the ledger until it ends. The guarantees let a task outlast the stall timeout while it advances, so the old limit was wrong.
`may_work_unlogged` still demands progress, `stuck_join` still judges each job, and `lateness` still bounds the whole run by its bytes. The allowance is wider than its reason in two ways: any skew turns it on, and for every job that runs then.
Neither can hide a hang, only slow progress within that bound.

**The hung commit.** In the three seeds, one of two stable workers was up with a hung disk. The leader "waits for a second worker too, unless all others are down", and ephemeral workers never stand in. So those seeds were right, and so is counting only stable workers.
But `lacks_witnesses` asks only whether fewer than two are healthy, and then ends the run as passed. That also excuses two cases in which the documents promise a commit:

- The other of two stable workers is down. One of two is over two fifths, and no second is waited for.
- The cluster has no stable worker. [It must then work](../docs/operations/ephemeral.md#keep-a-few-stable-workers) with results in a store. `cli/tests/binary/ephemeral.rs` tries that on real processes, but no seed could fail for it.

It should also demand a stable worker that is up and cannot record. `has_lost_most_witnesses` already covers the dead ones.

**The repeated stage.** On `LoseResult` the oracle only counts, and it even records a disturbance, which restarts its own timers. A leader that threw away a sound result would pass, up to its own limit of eight times.
The rows are still checked, so this can hide wasted work but no wrong answer. It should demand that every holder of some file of that stage has been troubled since the stage ended.

## K56: the audit

A held join gets 2 s in 26, so in seed 9115 it could rightly outlast a cut. But the mend skipped any join that had ever said that it was held. One that was held for a second, and then waited 40 s for a dead worker, passed.
The self-test even demanded that of a record with no urgent join in it.

To restore the old check would restore its false alarm. `seconds_unheld` now takes off only the time in which a more urgent join ran, and the documented 6 s after each. Two doctored records replace that one, and the join that is held for a second fails.
Seed 9115 was not checked again, for lack of its record. The rest of K56 is about rounds that were left out, which only a full audit of the final engine can mend.

## K57: limits on pulls (799dd0c0)

First pulls were given slots of their own on purpose, so the two tests' numbers became wrong for senders that are new. With all senders met, each asserts what it did before.
`many_senders_are_dialled_at_once_and_then_pulled_from_as_fast_as_they_deliver` pins the new limit exactly.
The failures did point at a real fault, [K29](bug-k29-buffers-of-pulls.md), which has since been fixed and has a test. That test lets no pull straggle, so it does not show that first pulls and stragglers together stay within the memory.

## K58: seven tests

| Commit | Verdict | Reason |
|---|---|---|
| 4bba73fa, four tries in Spark | justified | The test kills executors under running tasks, which uses up a try with or without the plugin. The single try had leaked from another test, which keeps it. Each row must still come once. |
| a1d113fb, all files lost | **too loose** | The cause is true: a refresh does not need a file whose group it compacts. But a refresh that noticed only the loss of every file would now pass, and the loss of one is the case that publishes wrong rows. The test should lose one file that the refresh keeps. The test of the index now loses every hidden file too, and should lose one that the night needs. |
| 0677b96e, paused workers | justified | The test needs both copies damaged at once, and a repair between its two writes is right. A sleep reproduced the cause. The assertions are the same. |
| 0235cd2c, other values | justified | The size of over 10 MiB is the test's condition for an upload in parts. The data changed so that the assertion could stay. |
| d0701c7e, no empty files | justified | The files do not exist, and a stated count of zero is rightly checked against the footer. The counts are still exact. `statistics.rs` tries a false zero, in Iceberg. |
| 59434fe5, more time for the demo | justified | The limit guards against a hang, and is no promise of speed. Each step now has the limit of one command, and the output and the clean-up are asserted as before. |
| aee38f34, another crash hook | justified | The fault must strike during the read, and a deferred `free` did not. The new hook matches an exact length, and no assertion changed. |

## What was tightened

Another model made these changes. None exposed a fault of the engine, in the simulator's sample of every family of seeds or on real processes.

| Check | It now demands |
|---|---|
| A hung commit | Some stable worker is up and cannot record it, and fewer than two can. No stable worker, or one whose peers are down, is no excuse. |
| A cancel that gives up, and a decision that has lost most witnesses | Under two fifths of the witnesses *can witness*. A worker that is cut only from other workers, or has a full disk or hung threads, can. |
| A repeated stage | Every holder of some file of that result has been in trouble since the stage ended, or has lost its copy. |
| K58, a lost file | One file is lost, which the refresh has tried to link and so means to keep. The test's hook now records the source of each link that it refuses. |
| K58, a lost index | One hidden file is lost. |
| The audit's failures without witnesses | They are no outcome, never follow one, and need trouble on a coordinator or in two racks. No failure is final while every worker is stopped. Four doctored records show it. |

The chaos run follows the same rule. It judges a failure without witnesses like a final one, and lets its `cancel` exit with 3, only while two workers or the quorum are out.

K59 is as it was. Its seven tests need one leader to last for some seconds, and the system is right when none does. To give them one coordinator or longer limits would change their workloads.
