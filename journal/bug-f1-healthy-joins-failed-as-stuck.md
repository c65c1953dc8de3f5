# F1. A healthy join was failed as stuck

This is the part of F1 that lies in the leader.

## How it showed

- With no fault at all, a join failed while its rows were crossing the links without a pause.
- A join whose one task took many stall timeouts failed when its worker restarted once.
- A join that waited for a thread behind an attach failed, although the attach went on to commit.
- With [the stricter oracle](bug-t6-loosened-checks.md), 20 of 8,500 simulator seeds failed a join that had enough workers, and 6 an attach.

## The cause

There were two measures of progress, and each missed real work. Transfers were judged by one sum of estimated fractions over the whole join. An estimate falls when more of the input
becomes known, and the sum then had to pass its old record before anything counted. Scans and joins counted only beyond the furthest earlier attempt, so redoing lost work was never progress.

Also, the scheduler waited at least 15 s before it moved work that did not advance, and longer after each such wait, whatever the job's stall timeout. And a thread that read for an attach was invisible to the report of which jobs are queued.

## The fix

The sum is gone, and one measure is left (`leader/src/join/watermark.rs`). Every scan, fetch, join and copy reports a count, which for a transfer is now its bytes.
An attempt is progress once its count has been rising for a fifth of the stall timeout. That holds for work that is done again too, until the same work has been done four times over.
The old rule, that only a count beyond every earlier one is progress, remains for work beyond that limit, for a worker that has itself failed, and for a join that lacks the workers to finish. So a doomed job still fails in time.

A join that has stood still for a quarter of its stall timeout caps all of the scheduler's waits at that quarter. A worker names a join as queued behind any busy thread, and an attach's progress is lent to it like another join's.
An attach whose stall timeout ends now judges its evidence as if the silent workers were down, so `--min-copies` covers a worker whose data disk hangs.

Our first version counted every first attempt at once. Doomed joins then found new cells to fetch, or splits to scan on a second holder, for minutes, and 14 of 23,000 seeds failed too late.

## The tests

Three scripts in `testing/simulator/tests/regressions`: `long-scan-redone-after-a-restart`, `threads-hang-under-a-short-stall-timeout` and `attach-beside-a-hung-disk`. The engine from before the fix fails the job in each.
`a_job_is_queued_behind_threads_that_work_for_no_join` guards the third symptom. The cases `a_healthy_join_whose_bytes_keep_arriving_is_not_failed_as_stuck`,
`a_long_join_goes_on_though_its_worker_restarts_once` and `a_join_keeps_its_patience_behind_an_attach_that_advances` were broken, and now hold.

The unit tests of `watermark.rs` demanded that no second attempt counts, which was the bug. They now demand it of the fifth. Two of them, and those of `step_record.rs`, went with the code that they tested.
The script `three-joins-share-short-scratch` had met its bound on time only because its three joins were failed as stuck. They now commit, within that bound.

## The cost

Each transfer in a heartbeat carries a count of bytes, which changes the protocol. A join whose long piece of work is lost again and again, on workers that report no fault, fails up to three of those attempts later than before.
The guarantees used to say that bytes which are sent again are never progress. With a stall timeout under a minute, work is moved sooner, and may be done twice for nothing.

## Six more causes

The first two were found by seeds that the review below left open.

| A healthy join was failed because | The fix | The script |
|---|---|---|
| The only holder of a segment sent heartbeats but heard nothing, so it never confirmed its copy. It counted as live, so the segment was not joined again (603023231). | A holder that is overdue, and has read nothing for 15 s or a quarter of the stall timeout, counts as gone. | `only-holder-hears-nothing` |
| After a cut between its only two workers, each was taken to serve nobody. No transfer was tried for 10 s, and only a transfer could have cleared them (3025548). | While a join stands still and has too few other workers, that verdict lapses after an eighth of the stall timeout. | `cut-heals-while-both-workers-are-shunned` |
| One holder of a file had a full disk, and the other was retiring. The split always went to whichever was listed first (506003862). | If no holder takes work, one that is only leaving comes before one that has just failed. | `retiring-holder-beside-a-full-disk` |
| No peer could reach the last holder of a segment. Its copy went back and forth between two targets, and it takes three to give a copy up (707000638). | While a join stands still, two are enough, and the segment is joined again. | `last-holder-of-a-segment-is-unreachable` |
| A writer in no rack needs two copies. The worker with the first retired and enrolled again, and still counted as its holder, so it was never given the copy (708000347). This lasted for any stall timeout. | A worker that begins a session stops counting as a holder of a segment that is not yet accepted. | `holder-of-a-first-copy-enrols-again` |
| It waited for its turn at a table in object storage, behind a job that kept losing races to other writers. | Each new try of the job ahead restarts its timer. | None, but seed 410002058 is a test. |

Each script fails without its fix. The cost is that such a holder's segments may be joined again for nothing. An independent review read the last of these fixes, and found no fault: a copy whose writer returns is forgotten with its task, and the holders of an accepted one are set again at the next review. The others have had no such review.

One check of the oracle was corrected (803008268). It took a ledger that does not change for a join that does not advance, unless some host had been slowed. But a split that is scanned again after a power loss
adds no entry, since its totals are known. One such scan of each split, after each disturbance, now counts as its first scan did.
Another (606000949) took it that the leader knows of every sound worker when an attach finds no file. The holders had never enrolled, since they were following a leader that was cut off before it logged anything.
That is [A2](bug-a2-a-worker-that-never-started.md), and the oracle already allowed for it when an attach finds only some of the files.
In a third (7001449), an attach with `--min-copies 2` left out a file, with a warning. One of its holders was down, and the other had been lost before it ever enrolled. So the flag was untrue, and nothing could show that.

## The attempt to break it

An independent review ran joins on links of 1 Mbit/s through the real binary, with stall timeouts of 6 to 12 s. Four failovers, six restarts of workers, five pauses of 7 s and six joins at once failed none.
It broke the fix in one way there, and in four more by simulator seeds. Each is fixed, and each test below was seen to fail with its fix switched off.

| A healthy join was failed because | The fix | The test |
|---|---|---|
| It waited for a thread behind the reading of input files for a retirement, which is no job. | A join that is queued at a worker makes progress while a question advances there. | `a_join_waits_behind_reading_that_is_for_no_job_while_that_advances` |
| Overdue scans kept a worker's slots, so its other splits were never ordered, and never moved (seed 400001296). | Such a worker gives up its waiting splits too. | `splits-wait-behind-overdue-scans` |
| Receivers kept sources from an earlier leader. A restarted holder refused their pulls, seemed to serve nobody, and so was never ordered to scan (600003917). This lasted for any stall timeout. | The first list of sources in a session replaces all earlier ones. | `sources-of-an-earlier-leader` |
| A join's first task was given 15 s whatever the stall timeout (1003005390). | That allowance ends when the whole join stands still. | `two-hung-workers-share-the-last-task` |
| Two workers whose threads hung passed a task back and forth (1003005152). | While a join stands still, the worker that failed longest ago is asked first. | The same script |

It also found doomed joins that failed far too late, which is [A7](bug-a7-a-doomed-join-fails-late.md), and an error that named no worker when none was up to ask the store.

**The replaced tests.** Both tests of `step_record.rs` have counterparts in `watermark.rs` with tighter limits. The test of a scan that fails as another ends went with the reset that it guarded against,
and the script `scan-fails-as-another-ends` still passes. The two that moved from the first attempt to the fourth had demanded the bug. They repeat the detector's rule in their own helper, so only the simulator holds the detector to it.
The reworded guarantee lets lost work count four times, which F1 demands. It set no bound for a join that cannot finish, and now does.

**Changes to the simulator.** In each of these the engine did what the guarantees say. A second review accepted these, since each corrects what the oracle takes for a fact. It undid two more, which only lengthened a limit on time, and their seeds are among the open ones below.

| Seed | What was wrong | Now |
|---|---|---|
| 503003334 | An attach with `--min-copies 2` left a file out, with a warning. One copy had gone with a retired machine, so the flag was untrue. Only a wiped machine excused that. | So does the retirement of a holder of that very file, once its copy is destroyed. |
| 403006406 | A join into a store was taken to have enough workers when it had none. | It needs one. |
| 403008847 | The bound on the time for work was applied to a commit that rightly waited for a second witness. | It is not. |
| 703008948 | A worker that had been retired by force, enrolled again and was then cut off, was counted as a witness that had been given up. | It counts as any other. |
| 1003004693 | The modelled worker reported no queue at the instant between two tasks, where the real one does. | It calls the real worker's function. |

**Seeds that still fail.** The review ran over 160,000 fresh seeds of all seven families while it made these changes, so only the last of them ran on the final engine.
The one broken promise of safety was that of seed 503003334 above. Nine of the thirteen that failed now pass, by [these fixes](#six-more-causes) and those of A7 and N4, and these are left, with those that later runs found.

| Seeds | What happens |
|---|---|
| 803000648 | `--placement even` on a slow disk is in its seventh pass at the cap of 1,500 s. That is the open part of A8. |
| 803002259, 803003547, 803007859 | A retirement that shares slow links with joins or repairs takes longer than its own bytes would need. In two, every copy must go to one worker behind a slow link, and in the third the copy shares a slow uplink with a shuffle. The oracle assumes that a retirement has its links to itself. |
| 507003090, 807002473, 810003611 | More retirements that are late beside a join, on slow links or disks. |
| 807003096, 807003334 | A repair over a slow link takes longer than the 180 s that the oracle allows. In the first, the only source needs over 230 s for the file. |
| 808000113 | Joins on a slow disk are still advancing at the cap of 1,500 s. |
| 806004784, 1009001539 | A join whose workers have lasting faults goes on for longer than the oracle allows. The first is [A7](bug-a7-a-doomed-join-fails-late.md#what-is-still-open), and the second was not read. |
| 709000981, 710004688 | A client is still waiting after 30 s, with no job running. In the first, every worker but a new one was lost. |
| 810001158 | The oracle finds that a join with no lasting fault hangs, although it then has a segment accepted. It was not read further. |

### The second review

It attacked [the six later fixes](#six-more-causes) through the real binary, and broke two. Each attack was run once before its mend and once after.

| A healthy join was failed because | The fix | The test |
|---|---|---|
| Both holders were slow to look up their copies, on disks where each look took 0.5 s. That showed no steps, so both counted as deaf, and the result was joined again. The join was still running after 150 s, where it had taken 103 s before that fix. | Each copy that is looked up is a step. It takes 103 s again. | `a_read_that_fails_loses_no_copy_but_has_it_checked_again` |
| It waited for its turn at a table, behind a job that was slowly reading the log and lost no race. Two of three joins that appended at once failed. | Each step of the job ahead restarts its timer. All three commit. | `a_job_waits_its_turn_at_a_table_for_as_long_as_the_job_ahead_reads_it` |

Neither changes a format or a message. The 16 cases of F1 to F8 held before these mends. The script `last-holder-of-a-segment-is-unreachable` was played with each stall timeout from 5 to 14 s.
It passes from 8 s, and so with the 9 s that it first had. With less the join still fails, which is the open part of F1.

**The three corrections of the oracle** are all kept, and one is narrowed.

- In seed 7001449, one holder was destroyed at the first instant, before it had enrolled. So the file lay on one worker when the attach stated two, and no running process could know that.
  But the excuse did not ask whether the flag was given, or how many copies were left. Now a file may be left out only if fewer workers have it than `--min-copies` states. That narrows the two older excuses too.
- In seed 606000949, only one worker had enrolled, and it had no such file. The attach fails with an error, and A2 shows that it cannot know more.
- A repeated scan counts once for each split and disturbance, and not towards the limit on going in circles. The guarantees count such work too.

The expected failure of seed 603023231 gave way to a script, and the seed itself passes.

## The last failing seeds

After the last of these fixes, 98,000 fresh seeds ran in a release build: 14,000 of each family, from 12,000,000 past its first seed. None broke a promise of safety, and 14 failed.
Those, seed 511001339 and three from later runs were then read. The oracle was not changed. Each test below fails on the engine from before its fix.

| Seeds | The cause | The fix | The test |
|---|---|---|---|
| 512003705 | The last holder of a segment was known to serve nobody. So no copy was tried and none failed, and only failures had a segment joined again. | While a join stands still, a segment whose holders are all gone or serve nobody is joined again. | `last-holder-serves-nobody` |
| 12001960, 712007560 | A worker that served nobody kept its splits, and stayed first in their lists of sources. Every new task waited for it. | It comes last in those lists, and leaves them if the first source is good. While the join stands still, its splits go to other holders. | `source-serves-nobody` |
| 1012011894 | A worker had found one file missing, so it counted as failing. Its long scan of another file, redone after a restart, was then no progress. | A missing file does not count against a worker's other work. | The seed |
| 412010006 | The job ahead at a table took longer than the waiting job's stall timeout over one try. | The intent of the job ahead restarts the timer too. | The seed |
| 413000428 | A merge of result files was on a worker whose disk hung, and would not have been raced for 60 s. | It is raced as soon as that disk is reported as stalled. | The seed |
| 511001339 | Tables stayed short of keepers, because one worker's disk hung. A retiring worker was sent manifests that it had, and each answer made the leader ask both again. Four a second piled up at the hung disk. | A worker that still owes the answer is not asked again, and only a new keeper ends the pause of 30 s. | `manifests-pile-up-at-a-hung-disk` |

The cost is that a segment may be joined again, a split scanned again or a merge done twice, for a worker that would have recovered. No format or message changes.
An independent review [tried to break these fixes](#the-attempt-to-break-the-last-fixes).

These stay open. No fix was tried for them, except for the error of the last. [Some were fixed later](#retirements). Seeds 812009913, 812013517 and 614000571 are tests that are expected to fail.

| Seeds | What happens | Known issue |
|---|---|---|
| 812008696, 812002219, 812002457 | A retirement's copies advance, but share their way with other work. In the first, a running join's segments all go to one slow disk, and the last checks of the retirement begin just as it is called off, after 78 s. In the second, well over a hundred copies are ordered at once behind uplinks of 66 kB/s. In the third, three machines were lost at once, and 194 copies are made in the 58 s allowed. | Late retirements |
| 812009913, 812005756, 812010422, 812012719 | Joins have not ended at the cap of 1,500 s. Each run has a disk at a tenth of its speed for good, and had a segment accepted in its last 90 s. The second and the fourth use `--placement even` and several passes. In the third, faulty hardware spoils two checksums. | A8 |
| 812013517, 814001370 | Behind uplinks of 82 and 34 kB/s, no segment is accepted for longer than the oracle allows. In the first, 61 copies share them with the fetches of 104 tasks. In the second, a task is raced, and both copies of 3.8 MB go to one worker. | A8 |
| 812004982 | Both witnesses are lost for good, so a request to retire one is never answered. No job is running. | N4 |
| 511001339 | The manifests no longer pile up, but the seed still fails. Of three workers, one has a hung disk and one is retiring. The change of witnesses never ends, and the request to retire is repeated until the cap. | N4 |
| 614000571 | In a cluster whose second worker has a hung disk, a load's client is not answered and keeps submitting. An earlier commit lacks its second witness, so the load fails after its stall timeout. Its error said that the client was gone, and now names that worker. | N4 |

Seed 812008696 passed on an earlier engine. Its trace shows nothing but a join that is still running when the retirement begins, and which change shifted its timing was not traced.

With these fixes, 53,000 fresh seeds then ran in a release build: 7,000 or 8,000 of each family, from 14,000,000 past its first seed. None broke a promise of safety, and ten failed.
All ten also fail without these fixes. Two are in the table above, two more were [then fixed](#the-attempt-to-break-the-last-fixes), and these six were not read. So the goal of 200,000 seeds without a failure is not met.

| Seeds | What the oracle says |
|---|---|
| 514006568, 814002404, 814005929, 814006824, 814006933 | A retirement is late. |
| 814001178 | The jobs have not ended after 1,500 s. |

## Disks on which each look takes a second

Where every `stat` under a worker's store took a second, joins went in circles, and neither committed nor failed. These semi joins ran once each, on workers of one thread, with a preloaded library that delays those calls.

| Workers, input and `--memory` | Stall timeout | Before | After |
|---|---|---|---|
| 2, 6.4 MB, 128 MiB | 10 min | Committed after 361 s, with 21 moves | 89 s, with none |
| The same | 10 s | Failed as stuck after 10 s | Committed after 93 s |
| 4, 13 MB, 128 MiB | 10 min | Between 63% and 93% when it was stopped after 600 s | 234 s |
| 2, 64 MB, 16 MiB | 10 min | At 5% when it was stopped after 600 s | 775 s, with no moves |

In the second and fourth rows, the run from before delayed only the calls inside a job's folder. Of the 775 s, all but 114 go to the commit, which looks at each of 130 copies several times on each worker.
There were five causes. The last was found by reading the code, and shown in the simulator.

| The cause | The fix | The test |
|---|---|---|
| One lock covered every stored file, and was held during each look. A thread that checked all files took it again before any other woke, so nothing was stored meanwhile. The check of the store's owner had such a lock too. | The first is now one lock for each of 256 classes of segment, and the second is not held during those looks. | `a_slow_call_on_one_file_holds_up_no_other_file` |
| A task that waited for its turn to be synced took no steps. After 15 s it counted as hung, and was done again, which made the queue longer. | Work takes a step whenever its queue at the disk moves. | `queued_work_takes_a_step_when_its_queue_moves_and_none_while_it_hangs` |
| So did a copy, before its first byte and after its last. It was given up, and begun again. | Its steps are added to its count. | `a_copy_that_has_arrived_is_left_alone_while_it_moves_up_in_the_queue_of_its_disk` |
| A disk's speed is measured against the other disks. Each seemed slow in its turn, and lost its tasks, written ones included, to the other. | A join throws away no more than its own size for slowness. After that, work is only raced. | `work_is_not_passed_round_for_ever_by_disks_that_seem_slow_in_turn` |
| When the disks of both holders had stalled for 5 s, their accepted segments were given up, although no disk was left to store them again. | They are kept while too few disks answer. | `accepted_segments_are_kept_while_every_disk_stalls` |

The case `a_join_ends_where_each_look_at_a_stored_file_takes_a_second` was broken, and now holds. It takes minutes, so `./test` does not run it.
The cost is that a join which has spent that allowance waits for a link that turns slow later. No format changes, and no message but for the meaning of a copy's count.

## Workers that were shunned for another's cut

The oracle excuses a failure if a cut never heals. So random scripts with lasting cuts were held to a rule of their own: a join must commit if one worker can reach all of its input, and another can reach that one.
They found a fault that does not depend on the stall timeout. One worker that was cut from its peers kept asking them for rows. If they had nothing else to send just then, each seemed to serve nobody.
Such a worker gets no work and is asked for no copy, so nothing cleared it, and the asking kept the verdict from lapsing. One cut among three workers was enough.

A verdict now records who has waited. If some live peer is not among those, the verdict lapses after 15 s, provided that the join has too few other workers or has spent half of its stall timeout.
A worker that serves nobody is also given a copy, once every other has been tried. `a_worker_is_not_shunned_for_good_because_one_that_is_cut_from_it_keeps_asking` plays three scripts, each of which failed before.
The cost is that a worker which really serves nobody is tried again, and may hold a second copy that no peer can fetch until it is mended.

Two earlier versions also stopped counting the waits of a peer that seemed to be the one cut off. Both failed joins that used to commit, since that verdict is also what frees a segment whose only target cannot fetch it.
`a_join_finds_the_one_worker_of_three_from_which_a_segment_can_be_fetched` guards against the first.

On the last code, 3,000 fresh scripts had up to seven lasting faults among three to eight workers. Two joins that could have finished failed, as they did before. Each had a stall timeout of 30 s, several cuts and a full disk, and commits with 120 s.
One that could not finish failed after nearly four stall timeouts. In three, with most workers lost and one that heard nothing, the join failed in time but its client was not told so within a minute. That is not new, and was not traced.
`a_failure_is_told_though_one_of_the_last_witnesses_hears_nothing` is expected to fail.

In one script the join committed, and its client was never told. A worker that was to keep the result's manifest sent heartbeats but heard nothing, and the commit waited for it although two others had stored the manifest.
It now waits for 5 s. The test is `a_commit_is_confirmed_though_one_keeper_of_its_manifest_hears_nothing`, and seed 722004227 passes too. In seed 622003743, two such commits in a row still outlast a load's stall timeout of 10 s.
The cost is that a commit can be confirmed while a slow keeper has yet to store its copy of the manifest.

## Retirements

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| Seed 812008696: a retirement waited for a join almost to its end. | Whenever a worker had sent a segment, its next new one took that turn at once. Accepted segments that needed another copy were placed only at a review, when no turn was free. | They go first. | `the_segments_of_a_retiring_worker_are_copied_before_new_ones` |
| By reading: `retire` gave up after its stall timeout while one large file was still being copied. | Only reading for the last check counted as a step. | So does a repair that advances, up to four times over. | `a_retirement_shows_its_client_that_a_copy_advances_unless_that_keeps_breaking` |
| Seed 837001144: a rack was lost, and a retirement waited for a file of 100 bytes. | Large files of another table took all the repairs that may run at once. And a join had over 20 copies queued at the only target. Too few witnesses were up as well, but that was a wrong guess. | The files of retiring workers have as many repairs of their own, which alone did not mend the seed. While a worker retires, a join and the other repairs also have at most six copies each at one target. | `the_files_of_a_retiring_worker_do_not_queue_behind_other_repairs` |
| Seed 511001339: the log grew by an entry every 5 s. | A request to retire was logged again each time that it was sent. | It is logged once. The commit in that seed still waits for a second witness, which is N4, and the client is told so. | `a_request_to_retire_that_is_sent_again_is_logged_once` |

The oracle had excused the wait in seed 812008696 for as long as the leader named the join as an obstacle. That ended 0.1 s before the limit, so any small shift in timing decided the seed. The change that shifted it was not identified.
The first fix delays a join's new segments by the copies of its old ones.

**One correction of the oracle.** The table above is wrong about seed 812004982, whose request was answered at once, with the witnesses as its obstacle. Seeds 709000981 and 710004688 are the same.
No job was ever logged in them, so the limit on the whole run was 30 s, while the modelled operator waits for 50 s before calling a retirement off. A run with no job and a retirement now has those 50 s too. No other run's limit changes.

Retirements that share a scarce uplink or one slow target with a join can still be late. The rule of six copies mended four of eleven failing seeds, 816002814 among them. It broke 814006933, in which two joins now fill the queue of a new worker. Of 4,000 fresh seeds with departures or limits, none fails with it or without it. To put their copies first would stop a nightly join for as long as they take, and was not tried.
The fixes in these three sections were [reviewed later](#the-attempt-to-break-the-fixes-for-slow-disks-and-cuts).

With all of them, 50,000 fresh seeds ran, from 26,000,000 past the first of each family. Six failed, as they do without these fixes, and five are [read below](#the-seeds-that-were-left). In 826004379 a join is failed as stuck, in 1026002479 one hangs beside other jobs,
and in 826001552 the jobs reach the cap. In 826005445 a retirement is late, in 526005878 a file stays short of copies, and in 526007720 an orphan is not deleted.

## The attempt to break the last fixes

An independent review read the six fixes, and looked for a manifest that is never stored, a doomed join that never fails, and work that is redone for ever. It found none.
It played 1,035 random scripts in the simulator, with two to six workers that had cut data ports, or hung, full or emptied disks, mostly for good. It used no real processes.
None broke a promise. The 211 joins that failed did so within 2.7 stall timeouts of the last fault. No run joined more than 27 segments again, or sent more than 19 manifests.
The scripts had no result in object storage, so the fixes to turns and merges were only read. The one test that the fixes changed became stricter: an expected failure is now three seeds that must pass.

The review also read three failing seeds. Each has a test in `testing/simulator/tests/seeds.rs`, and each showed its fault on the engine from before the fix. The oracle was not changed.

| Seed | The cause | The fix |
|---|---|---|
| 14006081 | The last copy of a join failed on a full disk every 8 s. A failed copy did not end its attempt in the stall detector, so separate attempts could pass for one long rise, and the doomed join ran on. | A failed copy ends its attempt, as a failed scan does. The join now fails one stall timeout after its last progress. |
| 1014005634 | One of two workers was cut off for 14 s, and was found to serve nobody. That verdict was kept while the other's tasks advanced, although their results had nowhere else to go. | When the join has no other worker to use, the verdict lapses once the join has made no progress for a quarter of its stall timeout, whatever work is rising. |
| 614000571 | A load's client is not told to begin while an earlier commit lacks its witnesses. The load's error blamed the client. | The error names the witnesses. The load still fails, which is known issue N4. |

The cost is that a worker which really serves nobody is tried again sooner, by a join that cannot finish without it. No format or message changes.
With these fixes the same scripts gave the same totals, and 28,000 fresh seeds ran: 4,000 of each family, from 16,000,000 past its first seed.
One failed, as it does without them: in 816002814 a retirement is late.

An independent review read these three fixes, and ran no seed of its own. They change only when a join counts as stuck, when a worker is tried again, and a message, so none can change a result. They only added tests.

## The seeds that were left

Each script is in `testing/simulator/tests/regressions`, and fails on the engine from before its fix. No format or message changes. These fixes were [reviewed later](#the-attempt-to-break-the-fixes-for-the-last-seeds).

| Seed | The cause | The fix | The test |
|---|---|---|---|
| 826004379 | With short scratch, a slow worker's task was taken back as late just after the pass had moved on. The pass came back for it, gave it to the same worker, and moved on again. Each turn cost a whole scan, and only the task's own bytes counted as waste. | A cell is taken back for slowness only once after its pass has ended. | `late-tasks-outside-the-pass` |
| 1026002479 | Two doomed joins were queued at a worker whose disk hung, and one took the other's scan elsewhere for a sign that its turn was coming. | Nothing is lent for a wait at a worker whose disk stalls and whose threads do not advance. | `two-joins-queue-at-a-hung-disk` |
| 7201194 | Three targets were tried for the copy of a new segment whose writer no peer could reach, which took most of a stall timeout of 8 s. | While a join stands still, two are enough, as they were for an accepted segment. | `writer-of-a-last-segment-is-unreachable` |
| 622003743 | A load's client is told to begin only when earlier commits are confirmed, and its timer ran meanwhile. | Each of those confirmations restarts it. | `load-behind-two-slow-commits` |
| 526007720 | A worker with no session was not told that a load had failed, and listed its store before the upload landed. | After its first listing it is told of each failed load among the last 32 tombstones. | `a_worker_that_missed_the_end_of_a_load_is_told_of_it_though_its_upload_has_yet_to_land`, and the seed, which failed before |
| 29002024, a fresh one | A full disk got room 5 s before the stall timeout, but its worker had just been backed off for 8 s. | A probe that finds room again ends the backoff. | `a_worker_is_tried_again_as_soon_as_its_disk_has_room` |

The first version of the first fix never took back a task outside the pass. Of 200 scripts with short scratch and a slow link, one then took 1.8 times as long. With the final one, each takes exactly as long as before.
The third fix is partial: of 80 scripts like its test, three failed before it and one does still. That is the known issue of stall timeouts of seconds. It costs a segment that may be joined again for nothing.

Seed 826001552 stays open, as an expected failure under A8. One of its two workers has a slow disk, and scans most of the input in every pass. The join advances, but does not end in 1,500 s.

Before the last of these fixes, 42,000 fresh seeds ran, from 29,000,000 past the first of each family. Four more failed, as they do without these fixes, and were not traced. In 829000652 and 829001791 jobs on slow disks reach the cap,
and in 629000388 a job lacks its second witness. In 829000415 a retirement beside a join is late, which it was not before the fixes for slow disks and cuts.

**One correction of the oracle,** which that review narrowed. In seed 526005878 the last copy of a file of 112 MB was behind a link that needs 236 s for it. The repair ran at that link's full rate, and was allowed 180 s.
The limit on repairs and deletions became 180 s or, if that is longer, the time that the largest stored file needs on the slowest link and 5 s more.

## The attempt to break the fixes for slow disks and cuts

An independent review broke the wait of 5 s for a manifest's keepers in two ways. Both are fixed, and both scripts showed their fault before.

- If none of the first three keepers stored the manifest, and one of them heard nothing, no other was asked, and the commit was never confirmed. That was 7 of 400 random scripts with two or three faulty workers, and is now none.
  More keepers are asked after 5 s, and then after waits that double, up to a minute. The test is `other_keepers_are_asked_for_a_manifest_that_none_of_the_first_has_stored`.
- A table could be confirmed with one manifest and stay so, since no keeper of any table was replaced while one owed an answer. That wait now ends after 30 s.
  The test is `a_table_that_is_confirmed_with_one_manifest_gets_more_while_its_other_keepers_hear_nothing`.

The cost is that a manifest may be sent to more than three workers. By reading, the 5 s do not let a table be confirmed with no manifest, unless every worker is retiring, which is fixed below, and do not touch the record of a drop.

A copy on a worker that serves nobody is still read by that worker before a commit or a retirement, so it is safe, but no reader can fetch it until the worker is mended. That too was only read, as were the changes to the worker and to `retire`.

Slow links cost what they did. With 40 modelled workers and 200 GB, the scenarios `slow-in`, `slow-out`, `slow-both`, `wander`, `tight`, `late` and `uneven` took the same seconds and moves before and after. The 17 cases of F1 to F6 hold on real processes.

The changed limit on a run with a retirement and no job is sound. The old one ended the run before the modelled operator could call the retirement off. A retirement with no obstacle must still end in 50 s, as in every other run, where the old limit happened to give it 30 s.

## The attempt to break the fixes for the last seeds

An independent review read the fixes of [the seeds that were left](#the-seeds-that-were-left) and the two for a manifest's keepers. It played 4,000 random scripts in the simulator, with three loads, a join,
and up to four wiped, full or hung disks, slow links, cuts or crashes. None broke a promise. The 17 cases of F1 to F6 hold on real processes.
With 40 modelled workers and 200 GB, the seven scenarios of slow links took the same seconds and moves as before all of these fixes.

By reading, a worker that is told of a failed load deletes nothing new. Only jobs with a tombstone are named, never a doubtful one, and the order waits for the log as every other deletion does.

It found three more faults. Each showed before its fix, and no format or message changes.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| Seed 1030002588: a load was failed as stuck while a lost copy was being made again over a slow link. | Only the end of that copy counted as progress. | Its bytes count, up to four times over. | The seed, and `a_load_waits_for_a_new_copy_that_advances_unless_that_keeps_breaking` |
| A table was confirmed with no manifest. It committed while every worker was retiring, its keepers' disks were full, and the retirements were then called off. | The manifest was given up when no worker stayed. | It is never given up for that reason while a commit is unconfirmed. Such a commit had to wait for a worker that stays in any case. | `a_table_that_commits_while_every_worker_is_retiring_is_not_confirmed_without_a_manifest` |
| No table got another keeper while a worker that sent heartbeats never listed its manifests. | The wait of 30 s covered only the storing of a manifest. | It covers the lists too. | `a_table_gets_another_keeper_though_a_worker_never_lists_its_manifests` |

The cost is that a load whose copy keeps breaking fails up to four attempts later, and that four manifests may be sent for nothing in every 30 s while a list is owed. These three fixes were [reviewed in turn](#the-review-of-those-three-fixes).

**The changed limit on repairs was too loose.** A large file anywhere and a slow link anywhere gave more time to every repair and every deletion, even if that file was never short of copies.
The limit is 180 s again. It is put off only while a file is short of copies, and its fastest holder and the fastest target need longer than that for it. It then ends 5 s after that time, or after the repair.

**Two seeds stay open,** each as an expected failure.

- In 629000388, one of two workers is off for 13 s, and a commit waits for it. A load with a stall timeout of 10 s is never told to begin, and fails with an error that names the worker. That is N4.
- In 829000415, only one worker is in a rack that can take the retiring worker's files, and a join uses its slow disk too. Two of the three copies arrive within the 50 s. That is the known issue of late retirements.
  Why it passed before the fixes for slow disks and cuts was not established.

On the last code, 42,000 fresh seeds ran, from 31,000,000 past the first of each family. Four failed, as they did before these fixes, and none broke a promise of safety.

| Seed | What happens |
|---|---|
| 631003903 | A load waits behind a commit while one of two workers has a hung disk. That is N4. |
| 831002579 | A join with a stall timeout of 13 s is failed beside workers that deliver no data. It was [fixed later](#the-last-three-seeds). |
| 1031003805 | With no fault, a join with `--placement weighted` on very slow processors is still advancing after 3,352 s. It was [fixed later](#the-last-three-seeds). |
| 1031004421 | A join with that placement logs nothing for too long, after the threads of two of four workers have hung. That was [a fault of the oracle](#the-last-three-seeds). |

## The review of those three fixes

An independent review read them, ran the scripted tests, the regressions and the kept seeds, and did not break them. It played no fresh seed. A load's timer advances only for a copy that is still wanted, and a bounded number of times.
The shorter wait for lists lets nothing be deleted sooner, since a doubtful tombstone has its own check that every worker has listed its manifests.

The narrowed limit on repairs is sound. It is put off only for a file that is short of copies, by that file's time on the fastest links, where the old one took the largest file and the slowest link.
A file with no sound holder or no target gets no more time. The four seeds that became expected failures each name the violation that they accept, so any other still fails them.

## The last three seeds

Each seed is now an ordinary test, and has a script that shows its cause. Each of those shows its fault on `0e7bf43`. No format or message changes.

| Seed | The cause | The fix | The test |
|---|---|---|---|
| 831002579 | To find that a worker serves nobody took 8 s of waiting by its peers, whatever the stall timeout. The task of one such worker went to a second, and 13 s were not enough to find both. | While a join stands still and has enough other workers, it is enough that several peers have waited in vain for a quarter of its stall timeout. | `two-workers-serve-nobody-in-turn` and `worker-serves-nobody-under-a-short-stall-timeout` |
| 1031003805 | The one large split seemed overdue beside the small ones, and its other holder scanned it too. The first scan ended first, but the second went on, on that worker's only thread. Its task waited behind that until it was taken for stuck, in nearly every one of eleven passes. | An overdue scan that ends first keeps its split, and the other scan is stopped, unless the winner is slow, leaving or hard to reach. | `a_scan_that_has_lost_its_race_gives_up_its_thread`, whose join took 208 s and now takes 172 s |
| 1031004421 | The join did not hang. A worker drops its running scans when it turns to a new leader, 2 s after the election in this seed. The oracle began its records afresh at the election, so the last steps of a dropped scan set a record that the next scan needed minutes to pass. | The oracle forgets a worker's records of scans when that worker turns to a later leader, which happens once for each election. | `long-scan-under-a-leader-that-is-cut-off` |

So neither the placement nor the hung threads were the cause of the last two. The change to the oracle corrects what it takes for a fact, and changes no limit.

The first fix was tried on random scripts of four to eight workers, with one or two data ports cut for good and stall timeouts of 5 to 20 s. Of 1,500, 22 failed before it and none after.
Two more changes were tried and not kept, since 2,500 such scripts ended the same without them. One never counted a task again whose copies had only failed, and the other counted as progress the scan that replaces a source which serves nobody.
Another 2,000 scripts had up to seven lasting faults of any kind, and stall timeouts of 6 to 30 s. None ended worse than before, and three ended better.
With 40 modelled workers and 200 GB, nine scenarios took the same seconds and moves as before.

**The cost.** With a stall timeout under 32 s, a worker that sends nothing for a quarter of it, while the whole join stands still, loses its work sooner. That verdict holds for other jobs too, until a peer gets a byte from it or it lapses.
If the winner of a race is lost afterwards, the other holder scans its split from the start.

**What is still open.** Each fault takes a part of the stall timeout to find, so enough of them in turn still use it up. Both of these tests are expected to fail.

- `a_join_with_a_stall_timeout_of_five_seconds_goes_around_two_workers_in_turn`. Three of 4,500 further scripts with cut data ports failed, each with two cuts and a stall timeout of 5 s.
- `a_join_goes_around_a_worker_whose_partners_are_all_cut_from_it_or_full`. A copy goes back and forth between a target that is cut from its writer and targets whose disks are full, before the segment is joined again elsewhere.
  Three of the 2,000 scripts with mixed faults failed so, with stall timeouts of 10, 15 and 30 s. The last commits with 120 s.

The earlier expected failure of this issue, with one such worker and 5 s, already passed on `0e7bf43`, and is now an ordinary test.

The seeds of late retirements and of joins on slow disks or uplinks still fail as they did, and no fix was tried for them.
With these fixes, 42,000 fresh seeds ran, from 41,000,000 past the first of each family. None broke a promise of safety, and no join failed as stuck or ran over its time.
In 541003758 and 841004024 a retirement is late, as it is without these fixes. Both are [traced below](#an-attempt-at-late-retirements).

### The attempt to break these fixes

An independent review played random scripts with and without each fix.

**The quicker verdict.** 1,475 joins had three to eight workers, stall timeouts of 3 to 20 s, slow links and disks, and up to four brief pauses, cuts or hung disks. One failed that commits without the fix.
Its stall timeout was 4 s. A worker that had been cut off for 2.5 s in all lost its segment just before it returned, and the next worker was cut off in turn. That is the cost named above. No other join took 1.5 times as long.

**The stopped scan.** In 848 joins, the winner or the loser was killed, wiped, paused, cut off or drained, or the leader was lost, within 3 s of a scan being stopped. None lost or doubled a row, and none hung.
Ten took over 1.5 times as long as without the fix, and thirteen were that much faster. One more failed and one fewer did. The one that failed had lost one of its two machines for longer than its stall timeout.
By reading, a report of the stopped scan that is already on its way is ignored, and the real worker drops its runs as the model does.

**Real processes.** Twenty-one tests of stall timeouts ran twice while all their processes were stopped for up to 2 s in about every 6. Nineteen passed. Two waited in vain for a failure that takes 15 or 20 s.
The logs of one were read. Most of those stops brought an election, and each new leader starts the stall timeout afresh, so neither fix had a part in that.

**The oracle was wrong, and is as strict.** The real worker does drop its running scans when it turns to a new leader, and without the change the oracle calls a join hung that goes on to commit.
The change forgets one worker's records once for each election, at which all records were forgotten already. With a planted bug that begins every scan again after 20 s, 238 of 600 seeds fail, with the change and without it.
The eight planted bugs that the simulator's seeds must catch were each built, and are still caught.

The review also found that [tasks went round among full disks](bug-new-tasks-go-round-among-full-disks.md), which is older than these fixes.

## Long work that fails once

This is open. A review played 1,500 random joins into object storage, in which every disk was full or failing up to three times, each time for at most three fifths of a stall timeout of 20 or 40 s. Fourteen were failed as stuck.
Four were read. In each, a fault had cost work that takes most of a stall timeout or longer. One was played again with a result that stays in the cluster, and failed in the same way.

Once a worker has failed at something, its work counts as progress only beyond the point that an earlier attempt reached. So a scan of 20 s that fails at its end uses up a stall timeout of 20 s while it is done again.
That rule is what lets a join that goes in circles [fail in time](bug-a7-a-doomed-join-fails-late.md), and no change to it was tried. `a_join_outlasts_one_failure_of_a_scan_that_takes_a_stall_timeout` is expected to fail.

## The last fresh seeds

On the last four builds, 62,500 fresh seeds of all families ran, from 48,000,000 to 51,000,000 past the first of each. None broke a promise of safety, and seven failed. All seven also fail on `55bcec80`. Only their faults and the ends of their traces were read.

| Seeds | What happens | Known issue |
|---|---|---|
| 451001359 | The only two workers had been cut from each other, so each seemed to serve nobody. No worker was asked to merge the result's files for the 10 s that such a verdict lasts, which was the stall timeout. | Fixed |
| 848001497, 851000584 | Joins have not ended at the cap of 1,500 s. Each run has a disk that is slow for good, and still advances. | A8 |
| 1051003428 | Three joins share slow processors with no fault. Two have committed, and the third is still copying when the oracle's time is up. Why they are so slow was not traced. | A8 |
| 851000067, 551001796 | A retirement is late, while a join runs and segments are still being stored. | Late retirements |
| 649000246 | One of only two workers has a hung disk for good, so a commit lacks its second witness. | N4 |

A merge needs no peer. So if no worker takes work, it now goes to one that only seems to serve nobody. The test is `files_are_merged_by_workers_that_seem_to_serve_nobody`, whose seed fails without that.
No format or message changes. With the fix, 3,000 further seeds of that family passed.
An independent review read it and found no fault: a merge uses only the object store, and a worker that is leaving, backed off or hung still gets none. It ran that seed and 400 fresh ones, which passed.

## An attempt at late retirements

In seed 541003758, a retirement's two copies share one slow outbound link with the copies of a join. The smaller arrives after 28 s, and the larger not in time.
In 841004024, its two copies of 7.3 MB cross a rack's uplink beside the fetches of two joins, and neither arrives in 63 s. Nothing is stuck in either: each transfer gets its part of the link, and a join has many.
`a_retirement_is_not_held_up_by_the_transfers_of_joins` expects both to fail.

A fix was tried in which no join is given a new task while a worker is retiring and some repair is over 5 s old. It mended five of eleven late seeds: 841004024, 829000415, 814005929, 814006824 and 826005445.
It did not mend 541003758, 816002814, 812002219, 812002457, 814002404 or 814006933, since it leaves alone the transfers that are under way, and the other repairs.
It was not kept, because one repair over one slow link would stop every join in the cluster for as long as it took. A full fix needs an order among the transfers of different workers that share an uplink, which the protocol does not have.

## Full disks as the only other targets

In `only-partners-are-cut-or-full`, a segment's copy fails once across a cut, and from then on only at full disks. Those did not count, so the segment was never joined again. While a join stands still, one failed transfer and one full target are now enough. The script failed with 29 of 40 timings before, and with 7 now, so its test is still expected to fail.
