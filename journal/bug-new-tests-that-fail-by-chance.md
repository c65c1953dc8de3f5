# Tests that could fail by chance

These have no numbers. They were found by reading the tests, and by running them in four ways: with the whole process tree stopped again and again for up to 5 s,
with the test 4 s late after each of its waits, with one `fsync` in thirty taking up to 2.5 s, and with single nodes stopped.

## Faults of the system

**A client counted its own pause against the coordinators.** If its machine stopped for 5 s, the client woke with its time used up, while the coordinators were still electing a leader, and exited with 3.
It showed in `test_a_stuck_job_shows_progress_and_fails` and `test_a_retry_after_a_failure_starts_a_new_job`, whose stall timeouts are short.
The search for a leader now looks at the clock twice a second, and a longer gap counts as one second at most. `a_pause_of_the_client_does_not_count_towards_its_search` shows it.

**An election hid what the cluster was waiting for.** A client that gave up reported only each coordinator's last answer. So `two_workers_go_on_when_all_others_die_at_once` was told that nobody leads,
and not that workers were missing, and failed for another reason than its known issue's. The error now also has the last obstacle that a leader named.
`a_search_that_ends_in_an_election_still_says_what_the_leader_waited_for` shows it.

## Tests that were wrong, and were seen to fail

| Test | The cause | The fix |
|---|---|---|
| `an_interrupted_recovery_serves_nothing_and_is_run_again` | If the first kill came late, the recovery had ended, and the test waited for ever for a second one. | `halt.c` stops the coordinator at a chosen line of its log. There are now three interruptions, and the last is always between two tables, where `tables` must fail. |
| `a_drain_ends_when_the_drain_time_is_up`, `a_second_signal_ends_a_drain` | They waited for 10% of a join. If the frozen worker seems lost before the join starts, as after one slow `fsync`, it stays at 3%. | They wait until the departing worker has opened the join. |
| `a_replacement_waits_until_some_worker_can_store_its_manifest` | It lists the jobs while a commit is unconfirmed, which a newly elected leader refuses. | Its cluster has one coordinator, which no stall deposes. |
| `test_a_retry_after_the_commit_repeats_nothing` | It compared the counts of unavailable files too, which change while a worker reconnects. | It compares each table's name, version, rows, bytes and files. |
| `a_hint_leads_to_a_coordinator_that_was_not_listed` | It answered one hello, which the worker gives up after 2 s. | It answers every hello. |
| `a_leader_that_applied_what_the_others_forgot_follows_them` | If the new leader lost its term, the harness took the frozen one for the leader, and called it with no time limit. | `find_leader` passes over frozen coordinators. |
| `a_follower_that_hears_nothing_or_flaps_does_not_depose_the_leader` | A stall of a second rightly causes an election. | Each coordinator measures its own stalls, and only a stall of over half a second in the same round excuses a new leader. Such a round is run again. |

## Found by reading, and not seen to fail

- `deleted_and_flipped_manifests_are_stored_again` demanded that the damage was still there, while a scrub ran every second. It now checks the text that it writes, and first waits until both manifests exist.
- Some helpers raised an error if what they listed went away meanwhile: `parquet_files` in the tests of the binary, `children` and `is_whole` in those of the Python package, and `executors` and two globs in those of Spark.
- On a fresh clone, the trials installed NumPy and pandas into the environment in which S3 servers were running. pyarrow raises `AttributeError` if it finds one of their folders still empty. `./test` now installs all shared packages first.
- The chaos tests run `cargo build`, which saw cargo's own variables as a change and built the engine again, beside the running tests. Those variables are now removed.
- `python/test` took the newest ruff, mypy and other tools, so any release could fail it. Their versions are now fixed.

## What it cost

A paused client gives up later, by the length of its pause. On a fresh clone, `./test` installs the shared packages before the tests and not beside them, even if it runs only a few.

## The attempt to break it

An independent review read each replacement, and put the bugs back for four of them.

| Test | What was put back | The verdict |
|---|---|---|
| `a_follower_that_hears_nothing_or_flaps_does_not_depose_the_leader` | No pre-vote | **It was weaker.** An excused round counted as passed, so a coordinator that blocked its own thread would have excused itself. It now needs two rounds in which the leader is kept, of at most 40, and so failed in 7 of 7 runs. It does not notice the lack of pre-vote if reverse connections are turned off too. |
| `a_replacement_waits_until_some_worker_can_store_its_manifest` | A commit goes on once every keeper has refused | It failed. The rule is the leader's, whatever the size of its quorum, and two tests beside it still have three coordinators. |
| `a_drain_ends_when_the_drain_time_is_up` | No limit on a drain; a leader that dismisses at once | It failed for each. |
| `a_second_signal_ends_a_drain` | The second signal is ignored | It failed. |

The others were only read, and are as strict. `test_a_retry_after_the_commit_repeats_nothing` still compares the job's id and each table's version, one of which any second job would change.
The interrupted recovery is stricter, since `tables` must now fail. With the process tree stopped for up to 2.5 s about every 4 s, the first test in the table passed 20 times of 20, and the other three 12 times of 12.

**A paused client still gives up.** Each pause counts as up to a second, so a search of 14 s ends after about as many pauses. With no coordinator, a client that ran for only 0.2 to 200 ms between pauses of 3 or 5 s
exited after 13 to 17 of them, in 43 to 68 s. Python runs the client in a process of its own, so a blocked thread there does not stop the search. The obstacle that an error keeps is marked as earlier, and only changes its text.

**A load whose client was stopped** said that its copies lack workers on two machines when one of two workers was dead or paused, and did not say so when all were back.

Reading the draining tests showed [a fault of the system](bug-new-a-drain-ends-on-silence.md), which is fixed.

A second review found the test of the flapping follower still a little weaker than on 07827db: each round chose its leader afresh, so an election between two rounds went unseen. A leader that is kept must now last into the next round.
With the process tree stopped for up to 2.5 s about every 8 s, it passed 10 times of 10. The same review found the shared check in `restoring.rs` as strict as the lines that it replaced, and its four tests passed once under such stalls.
A third review read that change, and accepted it. The count of stalls is carried over with the leader, so the change adds no failure by chance. A stall in one round now also excuses an election in the next, but that round then does not count towards the two that must pass.
