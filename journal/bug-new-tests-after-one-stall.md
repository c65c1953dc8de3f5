# Tests that one stall, or another test, could fail

These have no numbers. This follows [the tests that failed when the whole machine stalled](bug-new-tests-under-stalls.md).
Random stalls seldom fall into the moment that matters. So each test that kills or pauses a node was also run alone, with its whole process tree stopped for 4.3 to 6 s just after such a fault.
Then 490 of the binary's tests ran once with a stall of up to 2 s about every 5 s, and once with one `fsync` in forty taking up to 2 s.
That showed two faults of the system: [a lost copy that counted](bug-new-a-repair-counts-a-lost-copy.md), and [a notice that stayed](bug-new-a-withdrawn-clean-up-leaves-its-notice.md).

## Tests that were wrong

| Test | The cause | The fix |
|---|---|---|
| `a_table_outlasts_an_empty_disk_beside_the_half_of_the_cluster_that_missed_it` | It killed a coordinator and half of the workers together. After a stall of over 4 s, the other two coordinators rightly wait for those workers. It failed in 4 runs of 4. | That coordinator misses the table by going back to a copy of its disk, so the same disks meet in the end. It passed 4 runs of 4. |
| `a_coordinator_restarts_while_another_and_most_workers_are_dead` | The same, also in 4 runs of 4. | The coordinator dies once the workers are down, and before the second load. It passed 4 runs of 4. |
| `absent_workers_are_not_assumed_empty_and_a_second_run_finds_their_tables` | It hides a table by killing the keepers of its manifest. If the leader counts them as down before it is killed itself, it rightly has the manifest stored again. | The test deletes those later copies. It passed when it was made to wait for them. |
| `an_attach_under_a_supervisor_kills_each_holder_at_most_once` | It counted three deaths. A leader that is replaced between a worker's death and its entry in the log leaves the file unsuspected, which costs one more. That was found by reading. | Its cluster has one coordinator, which no stall deposes. |
| `metrics_and_logs_describe_a_join_and_the_example_alerts_use_only_real_metrics` | It went on asking a coordinator that no longer led. | It looks for the leader each time, and waits for the same values. |
| `a_report_names_the_worker_that_was_lost_whoever_retires_before_or_after` | It waited for two joins in the log of one coordinator, and another had led the first. | It waits for the second join by name, in any log. |
| `a_job_whose_log_is_deleted_under_it_ends_as_unknown_and_keeps_its_files` | A second leader asked the table again, and saw the commit in time. In another run, with no stall, it counted two merged files of the job before, which were then rightly deleted. | Its cluster has one coordinator, and it first waits for that job's clean-up. |
| The tests in `long_lists.rs` | The longest listing takes over 30 s on a busy machine, and each new leader begins it again. With a stall about every 12 s, the logs showed 11 elections in 140 s, and it never ended. | They have one coordinator, since they are about a worker's memory. The two that had failed then passed under the same stalls. |
| `two_workers_go_on_when_all_others_die_at_once` | This is an expected failure. Under repeated stalls it failed for another reason, since no leader lasted long enough to say what it lacked. | It also accepts an error that says that nobody leads. Any other error still fails it. |

Reading showed three more that took the leader to last. `a_client_outwaits_the_detection_of_workers_that_died_before_they_witnessed_its_commit` now reads every coordinator's log.
`the_metrics_name_a_table_only_to_the_token_which_changes_without_a_restart` and `a_join_that_misses_its_answer_learns_of_its_commit_whatever_has_happened_since` have one coordinator.

## Tests that could get in each other's way

Neither was seen to fail.

- The Iceberg trial took ports for its server from the range of `lazyjoin local`. It now takes them from below that range, and claims them against other trials as `local` does.
- The trial of the deployment files drew a block of loopback addresses and did not reserve it, so a cluster of another test could have the same ones. It now reserves the block as the testbed does.

## What is left as it is

Seven tests were seen to need a leader that lasts for some seconds, and fail if the machine stalls every few seconds for as long as they run. The system is right in each case.

- The two tests that begin with `after_most_workers_died_at_once` wait until four workers are down, which takes 10 s under one leader. They failed with a stall about every 6 s.
- With a stall about every 5 s, so did `a_worker_shares_its_files_with_only_some_of_the_others` and `a_client_outwaits_the_detection_of_workers_that_died_before_they_witnessed_its_commit`, which wait for a worker to be down,
  and `a_join_that_must_spill_names_full_disks_and_is_exact_once_enough_have_room`, whose stall timeout of 20 s starts again under each leader. These three causes were found by reading.
- In Python's `test_a_stuck_job_shows_progress_and_fails` and `test_a_retry_after_a_failure_starts_a_new_job`, the client looks for a leader for 5 s. With a stall about every 2 s it rightly ends with exit code 3.
  One stall does not do that. The same kind of join was stalled once, for 1.5, 3.5 or 5 s, at seven moments and with a dead or a paused worker, and ended with exit code 1 in all 42 runs.

## Two processes that were killed

Twice a process ended with no error of its own, on a machine where much else ran and process ids were reused within minutes. One was DuckDB's, by SIGKILL, and the other a coordinator that `lazyjoin local` was starting.
The cause was not found. The kernel counted no kill for lack of memory, no test was found to signal an id that it had long given up, and 240 more starts of `local` under stalls all succeeded.

`local` showed the last line of that coordinator's log, which said nothing. It now shows the node's error, or the signal that ended it. The test is `a_node_that_did_not_start_is_reported_with_its_error_or_its_signal`.

A third process, a coordinator that the testbed was starting, ended with no error too, and its log is lost. An independent review did not find that cause either. A signal from another program, meant for an earlier owner of the id, would fit all three, but nothing shows it.
The review read the places that send signals in the engine, the tests, the cases and the audit. Two could signal an id just after it was given up: the runner of the cases killed a case's process group after reaping it,
and the binary's tests could signal a command that had ended while they waited for something else. Both are mended, with no test. Their windows were so short that neither is a likely cause.

A coordinator that got SIGTERM, SIGINT or SIGHUP exited with 0, and did not log why. Every node now logs the signal, and the testbed reports the exit status or the signal of a node that ends early.
The test is `whoever_ends_a_node_with_a_signal_leaves_a_trace`.

## What it cost

Nothing. No format or message between nodes changed.

## The attempt to break it

An independent review read every test that signals a command, since that now fails if the command has been reaped. It failed then before too, for lack of such a process. Each of those commands is a node,
is held by a pause or at a gate, or has far too much work to end first. Five of those tests and `whoever_ends_a_node_with_a_signal_leaves_a_trace` passed ten times while their processes were stopped for up to 7 s about every 8 s.
That review did not look at the other changes above.

A second review read each changed test against the old one. It restored what four of them had lost, and found a fault of the system behind a fifth.

| Test | The verdict |
|---|---|
| `a_table_outlasts_an_empty_disk…` | Weaker. The copy was taken before the two workers died, so they could have witnessed a later position and exposed it, whatever the coordinators did. They now die first, and the copy is of the paused coordinator. |
| `a_coordinator_restarts…` | Its restart is as strict. It had lost a load just after a coordinator and three fifths of the workers die together, which `a_load_commits_just_after_a_coordinator_and_most_workers_have_died_together` brings back. That starts them again only if the coordinators have no leader and ask for them, as N4 says they do after a stall. |
| `two_workers_go_on…` | Looser, since coordinators that never led again would have passed. It now loads again while nobody leads, and then demands "cannot be confirmed" as before. |
| `long_lists.rs` | Rightly changed. A listing that begins again under each leader ends once a leader lasts, and the guarantees say that each starts the stall timeout afresh. But no quorum took megabytes of names there any more, so the quick `a_folder_with_megabytes_of_names_is_attached_within_memory` has three coordinators again. |
| `an_attach_under_a_supervisor…` | The third death was the system's fault, against P148, and is described below. The test stays as it is, for a leader that lasts. |
| `a_join_that_misses_its_answer…`, `the_metrics_name_a_table…`, `a_job_whose_log_is_deleted…` | Rightly changed. The first two speak to one coordinator's address only, and the third forbade a true answer of a second leader. Their checks are the same. |
| `metrics_and_logs…`, `a_report_names…`, `a_client_outwaits…` | They demand the same values and events, of whoever leads. |
| `absent_workers…` | As strict. It deletes only copies of the manifest that the old test assumed were not there. |

The four changed or new tests passed 10 runs of 10, and 10 more with a stall of up to 6 s about every 20 s. The first two also passed 6 runs of 6 with a stall of 6 s just after their kills.

### A leader that is lost with a worker

Only the leader's memory says what a worker is reading, until the worker is lost and the suspicion is logged. If the leader is lost in between, the next one gives the file to a worker with no warning, which dies too.
The job then fails by name as usual. `a_file_kills_no_second_worker_though_the_leader_is_lost_with_the_first` shows it on real processes, and is expected to fail. It is the known issue "Fatal files".

No fix was tried. One would have to log every read before it is ordered, or have a new leader try every unfinished read in a child process.
