# A full run with the seven-day net

The suite ran at 98a1cbf5 beside builds and other tests, with up to ten runnable threads for each core. Four of 2,726 tests failed.

| Test | Cause | What was done |
|---|---|---|
| `a_join_in_several_passes_can_be_projected` | It still expected the failure that B923 had fixed. | It is a plain test. |
| `a_burst_of_appends_to_one_table_does_not_fail_a_load_of_another` | It asserted a speed. | See [B892](bug-b892-a-case-that-asserted-a-speed.md). |
| `a_delta_commit_that_is_larger_than_the_memory_is_read_within_it` | Its attach outlasted the harness's wait while the load was highest. That is inferred: nothing showed where the time went. | Nothing. |
| `a_short_join_keeps_the_bound_when_a_link_slows_midway` | It was ended by a SIGTERM after 26 s. The test sends none, and the sender was not found. | Nothing. |

On a fresh clone of c228862c those four passed, and two of 2,761 failed: [B893](bug-b893-a-replacement-allocated-for-each-match.md), and the check of the leader's layers, since the fix of B991 had `objects` import `jobs`. `leaving.rs` moved down to a layer of its own.
