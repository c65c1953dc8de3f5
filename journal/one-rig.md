# One rig for real processes

Three rigs broke real clusters: [the chaos run](chaos.md), in 6,200 lines of Rust, [the audit](../testing/audit/README.md), in Python, and [the cases](cases-in-the-suite.md), with a runner of their own.
The chaos run numbered 76 promises and the audit 186. Every new feature went only into the audit, which needed root and which `./test` never ran. So no refresh or statement had ever met a loss of power.

Now the audit is the only rig that injects faults under load, and [its list](../testing/audit/promises.md) is the only numbered one. The chaos run is deleted; commit c19fc0fc has it. Each case is a test of the end-to-end suite.

## Options

| Option | For | Against |
|---|---|---|
| Keep the chaos run | It needed no root, and was in `./test`. | It lacked standbys, SQL, refreshes, a store with faults, thirty errands and much else: thousands of lines to port. Each change to it costs a build. |
| Keep the audit, as [the work that was set aside](work-set-aside.md) left it | It was written already, and caught the six planted bugs. | Its review found it looser than the chaos run in four ways, which are marked † below. It also had only single faults where the chaos run mixed them, and no cluster without racks. |
| **Keep the audit, and port each fault and check one by one** | Little is lost, as [the review](#the-review) tells, and the stricter checks also judge the audit's older rounds. | About 2,000 lines. |
| Write the cases again in Rust | The suite would have one way to start a cluster. | 3,500 lines of translation, each a chance to loosen a test unseen, and many cases need `deltalake`, pyarrow or moto in their own process. |

## Where each fault of the chaos run lives

A name of the form `action:target` is a round of `mixtures.py`. As in the chaos run, it adds up to two more faults and perhaps a slow link, each brief or lasting, with the same rule for clashes. *Any* stands for `worker` and `leader`.

| The chaos run's | The audit's round |
|---|---|
| `Kill`, `Pause` of any node, a follower or a rack | `kill:*`, `pause:*` |
| `Restart` of any node or all | `restart:*` |
| `PowerLoss` of any node, a rack or all | `power_loss:*`; `power_loss` aims it at commits. `disk.py` applies the same undo log. |
| `EmptyDisk` of any node, a follower or a rack | `empty_disk:*` |
| `EmptyDisk` of two workers, while attached tables are joined | `two_lost_disks` |
| `OldDisk` of any node, a follower or two coordinators | `old_disk:*` |
| `Lose` of any node | `lose:*`; `lost_machine` waits for the repair without it |
| A lost worker's input moves to a spare, `Arrive`, and attaches with `--min-copies 2`, `--accept-input` and `--allow-absent-workers` | `new_machine` |
| `FlipBits` of any node or a follower | `flip_bits:*` |
| `ClockJump` of any node, by 45 s to 400 days | `clock_jump:*` |
| `SlowLink` | `slow_link:worker` |
| `Disk(Full)`, `Disk(Failing)`, `Disk(Hung)` of any node | `full_disk:*`, on a tmpfs that is really full, `failing_disk:*`, `hung_disk:*` |
| `CutFull`, `CutOneWay`, `CutPair`, `CutPort` | `cut_off:*`, `cut_one_way:*`, `cut_from_some:*`, `cut_port:*` |
| `CutMinority` of the leader and a worker, or a rack | `cut_from_nodes:*` |
| `CutFromWorkers`, `CutFromClients` | `cut_from_workers:leader`, `cut_from_clients:leader` |
| `HostileTraffic`: random bytes, oversized frames, an idle flood | `random_bytes:everyone`, `huge_lengths:everyone`, `idle_flood:everyone` |
| `WrongKeys` | `wrong_keys:everyone` |
| `FullThenOldDisks`, `HalvesSwap`, `OldBesideLeader`, `ForeignDisk` | `full_then_old_disks`, `halves_swap`, `old_beside_the_leader`, `younger_clusters_disk`, step for step |
| `Rot` | `quick_scrub` |
| `Kill` of the quorum or of all workers but one, before or during a join | `too_little` |
| `Pause` of both holders of an input | `sleeping_holders` |
| `Unmount` of one holder or both, with or without a folder and a restart | `unmounted_holders` |
| `Drain` of any node, two workers or all | `drain:*` |
| `Retire`, `RetireDead` | `retire:worker`, `retire_dead:worker` |
| `ChangeMembership` of a running, dead or paused leader or follower, with a first command that is killed, and an old coordinator that runs on | `replace:*`, `replace_dead:*`, `replace_paused:*`. The old one runs until the next replacement or recovery, since there is one spare address. |
| A fault as the quorum first forms | the start of every run |
| `Kill`, `Restart`, `EmptyDisk` of a hot key's receiver, up to three times | `hot_receiver` |
| `VerySlowLink` among 40 workers, and six faults on the source, holder or leader of a temporary replica | `temporary_replicas`, with `--crowd` |
| `OneMachineDown`, `OneRackDown` while every result is read | the end of every round |
| `AllEmptyDisks`, `AllOldDisks`, and then `recover` | the end of every run |
| In S3, the gates `Inspection`, `Commit`, `Answer` and `Upload` | `GATES` in `races.py`, for `races_into_delta` and `races_into_a_catalog` |
| In S3, `KillLeader`, `PauseLeader`, `WipeLeader`, `KillWorkers`, `PauseWorkers`, `Cancel`, `Outage`, `Throttle` of all or some requests, and `OtherWriter`, who may create the table with other columns | `MISHAPS` in `races.py`, one to three at a time |

## Its clusters and workloads

| The chaos run's | The audit's |
|---|---|
| Three coordinators and five workers at 16 Mbit/s, with 16 or 32 MiB, a scrub of 10 s and a stall timeout of 60 s | `--short` |
| Workers that name no racks, or do | `--no-racks`, or not |
| Racks behind scarce uplinks | `scarce_uplinks` |
| Eight scripts, of which four run at once: join and read, submit twice, race for a table, replace while read, cancel, kill the client, drop while read, change an input | `scripts.py`, beside the audit's own clients |
| An operator who polls `status`, `job` and `tables` | `Client.watch` |
| A reader who streams all the while, with a reader's keys | `four_scripts`, and every `cat` |
| Six kinds of join, three placements, either order, attached and loaded tables | `Client.plan` |
| Uniform, Zipf, hot, doubly hot and null keys | `predicates`, at 3 MB. The clients' own tables mix uniform, Zipf, hot and null keys. |
| Six predicates and a selection | `shaped_joins`, in one join of two |
| 32 MB with hot keys, few matches or a tiny right table, at 48 Mbit/s | `skewed_keys`, at 6 MB for each worker and under a mixture |
| The same with 2 MiB of scratch | `short_scratch` |
| Four styles of name, five kinds of stray file and a `README` in attached folders | every attach of `Client.plan` |
| Two racing joins that append or replace, partitioned or not, into Delta or an Iceberg catalog | `races.py` |
| Counts of the mechanisms that joins reached | "Reached" in the report, for passes, small shuffles, tasks joined twice, and each aimed fault. The counts of local hot partitions, broadcasts, resumed joins and choked links are gone. They judged nothing. |

## Its checks

*New* marks a check that the audit lacked, or had in a looser form.

| Its promise | Is now | Checked by |
|---|---|---|
| 1, 36: exact results and counts | P1, P2, P5, P7 | `rows`; the claims of `shaped_joins` |
| 2, 55: whole exports and streams | P17, P18 | `rows` |
| 3: no job runs or commits after exit code 1 or 2 | P24 | `submissions`; `answers.refusals`, new |
| 4: one outcome; cancelled only if asked; not running after a cancel | P21, P32 | `outcomes`; `answers.exit_codes`, new |
| 5: one order, with stable versions and no table that nobody made | P16, P19, P20 | `one_order`; `answers.listings`, new |
| 6: two copies, counted before the read can repair them | P27 | `copies`. The earlier count is new. |
| 7: readable | P28, P29 | `completion`, and the new read with a rack down |
| 8: with enough, a job completes. Only a lack of over a quarter of the stall timeout excuses, and none excuses exit code 2 †. Exit code 3 needs more than lost workers. Repeats are judged too. | P37 | `failures.enough`, new, besides `completion` |
| 8: an attach is confirmed with one disk that has room | P98 | `full_then_old_disks` |
| 9: no failure before the stall timeout | P43 | `patience`, now also for attaches, and with no second of slack for jobs |
| 9: every failure names a file or a machine † | P40 | `failures.blame`, new. It also takes a segment's name, or a store's URL. |
| 9: no success with too little | P39 | `doomed` in `shortages.py` |
| 10: a call ends within its stall timeout and 30 s † | P39 | `failures.lateness`, new. Only a job that fails on full disks or for lack of witnesses waits twice, which for the chaos run's 10 s is the same bound. |
| 10: every job ends within 120 s | P39 | `await_orphans` after each round, new; `outcomes` at the end |
| 11: questions are answered whenever there is a quorum | P37 | `failures.enough`, new |
| 12: nodes come back, and only those that run are up | P41 | `settle` and `nodes`. The second half is new. |
| 13: copies are rebuilt | P30 | `settle`, `nodes` and `copies` |
| 14: garbage goes, down to 16 KiB | P36 | `garbage` in `main.py`, and `lose_coordinators_at_rest`, both new |
| 15, 38: no crash or panic, and exit code 0 on SIGTERM | P42, P46, P24 | `nodes` and `replies`. Panics are new. An unmounted input, a foreign disk, and a disk that fills under a running node no longer excuse an exit. |
| 16: memory | P44 | `nodes` |
| 17: strangers | P60 | `wrong_keys`; bad traffic excuses nothing |
| 18: JSON last | P25 | `replies` |
| 28: manifests | P76 | `await_manifests`, new |
| 29: scratch | P45 | `short_scratch` |
| 37, 60: attaches leave no file out, and take no stray one | P10, P11, P106 | `rows`; `failures.enough` |
| 39: a retirement ends, and the worker exits with 0 | P69, P70 | `retired` in `mixtures.py`; `retirements` |
| 40 to 44: the commits in S3 | P65, P68, P85, P125, P133 | `judge_jobs` and `judge_rows` in `races.py` |
| 54: the old coordinator is never listed, and the new one is | P54, P71 | `replacements`. It used to look only at voters, and only for the old one. |
| 59, 61: all of these in a crowd, and during `init` | all; P72 | the same checks |
| 62: rot is repaired in 120 s | P31 | `quick_scrub` |
| 63: `recover` gives the same versions | P99 | `lose_coordinators_at_rest`, new |
| `tests/doctored.rs` | | `selftest.py`, with 34 more records |
| The tests of `disk.rs` | | `test_disk.py`. The test of a flipped file's hash went with that helper. |

Three differences remain, and each follows from what the audit does besides.

- The chaos run counted a copy with a flipped bit as found, and then dropped the table. The audit counts no copies until the round's damage is repaired, and then demands two sound ones.
- The audit's joins have priorities, and a held one's time stands still while a more urgent one runs. P184 judges that time.
- If the audit's own process stands still for over 2 s, those seconds count as a lack.

### The promises that the chaos run listed and did not check

| Its | Here | Its | Here | Its | Here |
|---|---|---|---|---|---|
| 19 | P47 | 35 | P32 | 64 | P24 |
| 20 | P75 | 45, 70 | P43 | 65 | P1 |
| 21 | P4, P6 | 47 | P82, P105 | 66 | P160, P172 |
| 22 | P8, P24 | 48 | P8, P10, P15, P81 | 67 | P22, P74 |
| 23 | P14, P58 | 49 | P64, P66, P67, P86 | 68 | P18, P39 |
| 24 | P33, P62 | 50 | P65, P86 | 69 | P59, P77 |
| 25, 33 | P27, P82 | 51 | P87 | 71 | P84 |
| 26 | P60, P72 | 52 | P46, P83 | 72, 75 | P69, P78 |
| 27 | P161, P171 | 53 | P53, P69, P70 | 73 | P67, P68, P85 |
| 30 | P12 | 56 | P61 | 76 | P7, P8 |
| 31, 46 | P74 | 57 | P52, P55 | 32 | P39 |
| 34 | P5, P44 | 58, 74 | P56, P57, P63 | | |

## The cases

All 123 moved to `testing/end-to-end/tests/binary/cases`, with their bodies unchanged but for the paths of two files.

| Before | Now |
|---|---|
| 91 cases that `./test` ran in a step of their own, with a runner of their own | the tests `cases::list::*`, in the one queue |
| 32 cases in `by-hand.txt` | ignored tests, under `by_hand!` in `list.rs`, with the same reasons |
| `bugs.txt` | the comments of `list.rs` |
| The check that each list names real cases | `every_case_is_a_test`, which also finds a case that is not listed |
| The check that the covering tests exist | `the_tests_that_cover_for_ignored_cases_exist` |
| A folder and a process group for each, 1,200 s at most, and no verdict as a failure | `run` in `mod.rs` |

They still start their nodes with 180 lines of Python, and not with the testbed.

## The planted bugs

One scratch build had all six, and an environment variable chose among them. Each ran once, with seed 1 and the arguments in its patch.

| Planted bug | Round | Violations |
|---|---|---|
| `acknowledge-before-the-sync` | `power_loss` | P27 and P28, among others |
| `attach-without-two-inputs` | `unmounted_holders` | P11 |
| `cancel-after-the-intent` | `races_into_delta` | P65: a cancelled job is in the log |
| `disown-a-delta-commit` | `races_into_delta` | P65, P87 |
| `end-a-short-stream-well` | `sleeping_holders` | P18 |
| `never-end-a-temporary-replica` | `temporary_replicas` | P37 |

`cancel-after-the-intent` showed in only one of the three races that had a cancel, so another seed or timing could miss it. `testing/planted/run` itself, which builds each bug in turn, was not run.

## The short runs

`audit.rs` has twelve runs, of up to four rounds or of eight races. They begin with every kind of fault that the chaos run's eleven short tests fired, and add a loss of power and sleeping holders. The run that begins with a slow link was added after the review.
With a debug build and a load of 80 to 280 on 32 cores, each took 125 to 235 s. Those that were measured took about 150 s of CPU.

## What it found

- [B240](bug-b240-folders-that-no-listing-names.md): a folder outlived its table. The chaos run had this check, but it dropped tables only while every worker was up.
- [B241](bug-b241-a-listing-without-descriptors.md): a lack of descriptors made a Delta log unreadable.
- As a user other than root, no disk could be filled. `mount` repeats a tmpfs's options, and those name an owner that the namespace cannot map. Running as root inside a user namespace had hidden that.

These new checks were wrong at first.

| The mistake | The mending |
|---|---|
| `tables` shows the engine's own table for an input in S3, which was taken for one that nobody made. | Only plain names are judged. |
| `job` failed on full disks, since the outcome could not be confirmed. The chaos run killed such questions after 10 s, and so never judged them. | A question that says so is excused by a lasting lack of workers. |
| An errand that destroys every copy of a file expects its read to fail, and records no fault. | `enough` leaves out the requests whose answer an errand knows. |
| After an earlier recovery, folders with only a manifest stayed, since a recovery deletes nothing. The chaos run recovered only once, at its end. | The folders are judged only in a run with no earlier recovery. Stored rows and the 16 KiB are judged in all. |
| A coordinator that took its seat in the last round had no backup, and the run ended with no verdict. | It gets one. |
| An error named the file `depots1-13_0`, which has no suffix. | `blame` takes any file of an attached folder. |

A failure that is not final [now exits with 3](true-outcomes.md). So a round that expects exit code 1 takes 3 too, but only if the error says that witnesses are lacking and the faults can explain that.

One older check became narrower. P23 took another `--priority` for other arguments, if an input had changed too. A priority changes no row, and does not bind a job's id.
Five doctored records changed, since the stricter checks rightly reject them as they were: a drop left unknown by one coordinator, a repeat refused with an invented kind of error, two that omitted a machine or a new coordinator, and a repeat that exits with 3 in a healthy cluster.

## The review

A model that wrote none of this read c19fc0fc's chaos run, cases and `./test` against commit b28b1fec. It built nothing and started no cluster.
It wrote 27 doctored records, many after the chaos run's `tests/doctored.rs`, and gave them to the audit's checks.

**Its verdict is that the bar is not met yet.** Every kind of fault has a round, and no case is lost. But the checks below are lost or looser, and the tables above name only those of row 8. [Most have since been restored](#what-was-restored).

### Checks that are lost or looser

The audit accepted a record of each of rows 1 to 8.

| | What the audit accepts | The chaos run | Where to mend it |
|---|---|---|---|
| 1 | A join is seen running, its input is dropped, and it then fails with `no_such_table`. | It broke 8. `change_an_input` still plays this. | `one_order` should end that step when the job is known, as it does for a join that succeeds. |
| 2 | A join's result is read or listed, and `job` then says that the join is running. | It broke 5, so nothing could show before its commit. | `History.versions` begins a version at the submission. It should begin at the last sighting as running. |
| 3 | A worker's disk is emptied while a join runs. The join is seen running seconds later, commits, and has a file on one disk. | It broke 6. Damage excused a result only from a second before its last sighting as running. | `copies`, by the same beginning. |
| 4 | Exit code 3 for lack of witnesses, after two workers were out for half a second. The job may give up after 2 s, with any error but "no progress", even "cancelled" with no cancel. | It took that code for 1, and then demanded a lasting lack, the whole stall timeout and a named cause. | `own_reason` should not count this as a reason. `enough`, `blame` and `patience` then judge it. |
| 5 | Exit code 3 with "its table has not said", after 2 s and with any such error, while one follower is down. | Its judge of S3 waited for the final outcome. The audit of c19fc0fc rejects this record, for P37 and P43. | The same, for `may_be_unchecked`. |
| 6 | `job` gives another count of rows than the join did. | It broke 1. | `History.versions` reads only the first count. |
| 7 | A read or a join fails because of a disk that was emptied before its table was made, or whose tables are attached. This lasts until the round has settled. | It broke 7 or 8. | `History.troubled` takes no account of the table. A mixture destroys only one worker's disk, so this seldom matters. |
| 8 | A join that was ever held takes any time up to the 240 s of a hang. A `drop` fails beside a quorum while two workers are out, which is not named above. | They broke 10 and 11. | The scripts' joins could all have one priority. |
| 9 | The results of `shaped_joins` are exported once and dropped. Their copies are never counted, and they are never read with a machine or a rack down. | Every result of a large, skewed, narrowed or crowded join met 4 to 7, under all eight scripts. | This matters most for `scarce_uplinks`, where a twin makes the second copy. |

### Faults and workloads that are thinner

- `new_machine`, `hot_receiver` and `temporary_replicas` have no further faults. The chaos run mixed each with up to three, and `Arrive` could join any mixture.
- Joins with predicates or large tables are never cancelled, raced, repeated at once or left by their client. The clients' own joins have one simple predicate.
- The races in S3 draw their mishaps at random. The chaos run went through all 36 pairs of a gate and a mishap before it repeated one.

### What `./test` ran, and no longer does

The chaos run's first faults for seed 1 were worked out from its shuffle. Its further faults were not.

| Before | Now |
|---|---|
| Three rounds of joins with predicates, with four clients each | one round |
| Three rounds each of `Rot`, `FullThenOldDisks` and `HalvesSwap`, and four of `Unmount` | one each; those of rot and unmounting strike twice |
| A round that began with `SlowLink` | only if a mixture draws it |
| For each format, eight fixed pairs: a killed leader at the inspection and at the answer; a cancel at the commit; and a cancel, an outage, throttling, killed workers and another writer at an upload | two fixed pairs, and six that are drawn |

### What holds

- All 123 cases have their bodies as before, and the same 32 are ignored.
- `./test` still runs all 15 files of Spark tests, the Python package, the alerts, the digests, the summary and the examples in comments. `--quick` has every crate that it had.
- Seven Rust tests outside the chaos run have lost their names, all with changes to `recover`, `attach` or the exit codes. Each has a successor, whose strictness was not reviewed here.
- `the_version_and_the_status_name_each_build` is as strict, together with `the_version_names_the_commit_that_was_built`.
- The leader's guard is stricter, since it also refuses an import from the root. It now skips files named `tests.rs`, of which the leader has none.
- `test_failures.py` is as strict. But a failed example in a comment is now summed up only by the last 600 characters of its log.
- P23 may ignore `--priority`. A repeat with another priority is then held to nothing, not even to the same count of rows, so `submissions` should compare `arguments` for P22 too.
- The five changed records are right, and so are the six mendings of new checks. No short run recovers before its end, so each still judges the folders.
- `expectations` rightly takes exit code 3 for 1 when witnesses are lacking. The fault is in row 4.

### What was restored

Another model then mended the audit, with a commit for each row. `selftest.py` has 25 more records. The 16 of them that must be rejected were all accepted before.

| Row | Now | What still differs |
|---|---|---|
| 1 | An input may be missed only until its job is first seen running. | An id with two sets of arguments, or one that a recovery forgot, is judged as before. |
| 2 | A version begins at its job's last sighting as running. | Not in Delta or Iceberg, whose log has the commit before the cluster knows. |
| 3 | An emptied or old disk excuses a join's result only from a second before that sighting. | Other damage excuses it from the submission. See also the blind spot below. |
| 4, 5 | A doubt explains only why the exit code is 3. The failure needs its own reason, or a lasting lack, the whole stall timeout and a named cause. | Any fault still excuses the doubt about a table itself. |
| 6 | All counts of a job's rows must agree, also those of a repeat with another priority. | Such a repeat may still be refused. |
| 7 | An emptied disk excuses no attached table, and none that was made later. | It still does for a refresh, and once a coordinator has been struck. Old disks and flipped bits excuse every table. |
| 8 | A held join is excused only while a more urgent one runs. Beside a sound quorum, a drop may fail only with fewer than two workers, or two fifths of them. | |
| 9 | The last result of each `shaped_joins` stays until its round ends, and is read with a rack down. | **Its copies are not counted.** The first result is replaced before then, and none meets the eight scripts. |

A short run now begins with a slow link. The other thinner faults, workloads and runs are as the review found them.

The new checks were quiet on 27 real records, which cover every run of `audit.rs`, and also `too_little`, `store_outage` and `scarce_uplinks`.
In the first 22, with 20,435 requests, 256 versions began later than their submission, 129 joins were held, and five jobs lacked witnesses. One job outlived a lost disk by over a second.
No drop failed, and no job's own command said that its table had not answered, so only doctored records have tried those two checks.

**A blind spot: the copies of most joins' results are never counted.** The audit finds a copy by the bytes of an exported file, and skips a table of which it finds none. But an export writes most of these results anew, as one file.
In three runs it found copies in 1 of 196 exports of `joined*`, and in 34 of 87 of `rejoined*`. The chaos run skipped such files in the same way.
We noticed because a count for row 9 was written, passed, and had found no copy in any of 14 results. It was taken out again.
So P27 rests, for those joins, on the read with one rack down and on `deaths.py`. The mending is to count the files that a version's manifest lists.
