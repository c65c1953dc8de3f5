# Which cases `./test` runs

`./test` ran only the cases that were expected to fail, and none was left. So nothing ran the 128 cases, and they could have rotted unseen.

At commit 7565544 all 128 held, on 32 cores with a load of about 110. They took 4,269 s in sum and 1,698 s of CPU, of which one case took 454 s (430 s on d6c88c6).
Running them all in `./test` was rejected: one takes six minutes, and many race a stall timeout of 3 to 20 s, an election or a lease.

| Cases | What became of them |
|---|---|
| 80 | `./test` runs them, beside Spark and Python. Waits of 30 to 170 s for what must happen are now 600 s. With 17 at a time they took 145 s and 580 s of CPU, under a load of about 70. |
| 32 | They are run by hand, and `testing/cases/by-hand.txt` names a narrower test for each. The runner checks that those tests exist. |
| 3 | They are run by hand, and are not yet covered: a join whose rows crawl after its last scan, an upload under `--bandwidth`, and the Iceberg commit of a restored copy. |
| 13 | They are deleted, since a test of real processes makes the same fault and checks as much. |

| Bug | The tests that replace the deleted cases |
|---|---|
| L3 | `a_backup_that_starts_before_the_workers_does_not_delete_a_job_that_committed_since` |
| L5 | `a_damaged_copy_does_not_count_as_the_replacement_of_a_retiring_one`, `a_retirement_reads_the_copies_and_the_manifests_that_stay` |
| L6 | `no_load_and_no_join_commits_a_copy_that_has_rotted_since_it_was_stored` |
| W1, two cases | `an_export_whose_files_are_removed_or_damaged_meanwhile_leaves_nothing`, `a_late_write_from_a_refused_copy_does_not_reach_the_export` |
| C1, two cases | `a_readers_filter_that_is_costly_to_parse_is_refused_by_the_leader` |
| C3 | `a_link_that_is_swapped_in_after_any_check_leads_nowhere_outside_the_input` |
| C4 | `readers_cannot_take_the_connections_of_others` |
| C5 | `a_join_goes_around_a_worker_whose_input_hangs` |
| F2 | `three_of_five_find_a_leader_while_the_old_one_still_reaches_one_in_namespaces` |
| F3 | `a_store_that_is_silent_holds_up_no_join_of_the_clusters_own_tables` |
| F5 | `a_popular_key_is_joined_with_the_scratch_that_the_sizing_guide_asks_for` |

## What the longer waits showed

`copies_that_a_worker_cannot_open_are_made_again` waited for two copies on other workers, and went on after 90 s whether or not they had come. With 600 s it seemed to hang.
The product was right: a worker may replace its own unreadable copy. The case now counts readable copies on all workers, and fails if they do not come.

A longer wait could hide a bug that only delays. So 19 of the changed cases were run on release 0.1, with waits of 100 s. All failed there, one of them in four tries of six, since it is a race.

Each cluster chose its loopback addresses at random among 37,500. With 17 at a time, about one run in forty would have had two on the same ones. A cluster now holds a socket as its claim.

## The three that had no cover (K53)

`./test` now runs them too, with their limits unchanged. All three held on 32 cores under a load of about 60. They took 28, 130 and 360 s, and 144 s of CPU together, so they fit beside the Spark tests.
