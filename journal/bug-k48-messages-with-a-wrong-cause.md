# K48: messages that name a wrong cause

**Found by** models that reviewed [uploads](uploads-under-throttling.md), [optional work](optional-work.md) and [a run on 400 machines](four-hundred-machines.md).

| Message | State |
|---|---|
| A store's 503 was reported as "the store is not answering". So was a worker's own lack of room for metadata. | One text served every passing fault of a store. It now says "the store is unavailable" with the store's reason, and the second case does not name the store. A test in `storage/src/fault.rs` has the first. |
| A job that fails before its workers' retries have run out only says to check that the store answers. | Open. `a_store_that_refuses_every_ranged_read_is_not_called_silent` is expected to fail. A throttled request is sent again for five minutes inside one call, so the leader hears of no 503. To give up sooner would name the cause, but would throw away scans and uploads that a short overload now only delays. It needs a field in the heartbeat. Neither was built. |
| A new leader lost the warning of unmerged files. | `the_next_leader_still_warns_that_merging_was_given_up` already passes. A merge that was given up half way was not tried. |
| The refusal of a row named no amount of memory. | It stops before it knows the whole size, so it now says "at least --memory" and the amount for what it has seen. `its_refusal_names_the_least_memory_that_could_do` failed before. |
| Nor do those of a footer, a page or metadata. | Open. `so_does_that_of_too_many_columns` is expected to fail. [A footer or metadata is counted piece by piece](memory-of-open-joins.md#what-is-still-open), so what has been seen is barely over the limit, and that amount would mislead. |
| Up to 129 links were called slow on a calm night. | Open, with no test. It was seen only on 400 machines. The projection of 100 uneven machines with stolen time was tried, and calls no link slow. |
