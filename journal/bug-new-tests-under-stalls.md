# Tests that failed when the whole machine stalled

After [a slow disk failed a test in CI](bug-new-a-slow-disk-leaves-files-unmerged.md), the 467 tests of the binary were run four times on 07827db, at a load of 100 to 290 on 32 cores.
In three runs every process was stopped for up to 2.5 s about every 15 s. In the fourth only the tests were stopped, for up to 8 s, while their nodes ran on. There were 12 failures, in 10 tests, and none was a wrong answer or a loss.

| Test | The cause | What was done |
|---|---|---|
| `a_table_that_a_join_names_in_two_ways_is_read_at_one_version` | A new leader lists the table again, so both sides were rightly read at the later version. Killing the leader at that step gave the same 2 rows in three runs of three. | It accepts either version, and now demands that every row of both sides is matched. |
| `a_backup_that_starts_before_the_workers_does_not_delete_a_job_that_committed_since` | The worker that it pauses had left the witnesses before the backup. A pause of 7 s showed that in three runs of three. | It waits until that worker is up again. |
| `with_one_of_two_racks_down_jobs_wait_or_fail_unless_machines_are_enough` | The load's stall timeout of 1 s ran out before the upload ended, and the error blamed only the client. | The error now also names the workers that the copies lack. `a_load_whose_client_is_silent_also_names_the_workers_that_it_lacks` shows it. |
| `a_reader_cannot_ask_for_anything_of_unbounded_size` | Its connection was to a leader that had been replaced. | The tests of hostile requests use one coordinator. |
| `a_replacement_waits_until_some_worker_can_store_its_manifest` (twice), `two_workers_go_on_when_all_others_die_at_once`, `deleted_and_flipped_manifests_are_stored_again`, `an_interrupted_recovery_serves_nothing_and_is_run_again` | See [the tests that could fail by chance](bug-new-tests-that-fail-by-chance.md). | |
| `the_names_in_the_commits_since_a_checkpoint_are_read_within_memory` (twice), `megabytes_of_names_behind_links_are_attached_within_memory` | An attach had not ended after 180 s. The first takes 27 s at a load of 100, and an attach starts again under each new leader. That was confirmed later. | See [the tests that one stall could fail](bug-new-tests-after-one-stall.md). |

`a_replacement_keeps_the_commits_that_came_after_it_read_the_table_under_any_name` had the first fault too, though it was not seen to fail. It now accepts a join that has read the appended row, and demands that the row is still there.

A fifth run, with stalls, on the code with those fixes had one failure in 503 tests. In `a_retirement_that_cannot_end_says_so_and_can_be_called_off`, `retire --stall-timeout 1s` gave up on the leader after one second.
It now looks for a leader for at least 5 s, as a job does. `a_short_stall_timeout_still_leaves_time_for_an_election` shows it.

## What it cost

Without a leader, `retire` with a stall timeout of under 5 s fails later. No format or message changed.

## The attempt to break it

An independent review put back the bugs that the two tests of tables guard against, and both failed. Another checked the load's error with a dead worker, a paused one and none away, and it was right.

A third read the longer search of `retire` for a leader, and ran its two tests. It changes only how long one request may take, and only for a stall timeout of under 5 s. No check was changed for it.
