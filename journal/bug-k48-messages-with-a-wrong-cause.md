# K48: messages that name a wrong cause

**Found by** models that reviewed [uploads](uploads-under-throttling.md), [optional work](optional-work.md) and [a run on 400 machines](four-hundred-machines.md).

| Message | State |
|---|---|
| A store's 503 was reported as "the store is not answering". So was a worker's own lack of room for metadata. | One text served every passing fault of a store. It now says "the store is unavailable" with the store's reason, and the second case does not name the store. A test in `storage/src/fault.rs` has the first. |
| A job that fails before its workers' retries have run out only says to check that the store answers. | Open, with no test. The library retries inside one call, so the worker has seen no 503 yet. It needs a hook in the HTTP client, and a field in the heartbeat. |
| A new leader lost the warning of unmerged files. | `the_next_leader_still_warns_that_merging_was_given_up` already passes. A merge that was given up half way was not tried. |
| Refusals of a row, a footer or metadata name no amount of memory. | Open, with no test. [They stop before they know the size](memory-of-open-joins.md#what-is-still-open). Nothing was tried. |
| Up to 129 links were called slow on a calm night. | Open, with no test. It was seen only on 400 machines. Nothing was tried. |
