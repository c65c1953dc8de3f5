# Requests and replies could fill a node's memory

This was the known issue "Large requests", and its siblings. They belong to the class of [C4](bug-c4-connections-exhaust-a-node.md).

## How it showed

A join of 8 MiB that selects empty names took a coordinator up by 24 times that before it was refused. An independent review then attacked the budgets for unfinished requests, and found four ways around them:

- **Each reply about a job had a copy of its request.** A hundred readers who waited for one job of 180 kB took the leader up by hundreds of megabytes, and 3,000 may wait.
- **Only readers' replies had a budget.** With a client's key, 2,048 connections could each ask for a large table and never take the answer. 300 of them added at least 1,671 MiB.
- **A reader who hung up got its turn and its connection back,** though the leader went on with the request and kept its reply.
  Sixteen readers who asked for a table of 3,000 long names and hung up, for 8 s, took the leader from 149 MiB to 9,135 MiB.
- **A worker held a request of 65 KiB as 512 KiB,** on each of 256 connections.

## The cause

The budgets counted bytes on the wire, and those only on the way in.

## The fix

- **Every message of a reader or a client is decoded within a limit** (`wire/decoding.rs`). It stands between postcard and any type, and charges each list, string and box, so a new message needs no care.
  A list is charged whole at its first item. A coordinator allows a request exactly what it has charged to its role's budget, and refuses a larger one with exit code 2. A worker hangs up.
- **The catalog and its replies share a job's request.**
- **Every role has a budget for replies, and turns for reads.** A turn lasts until the reply is encoded, and hanging up does not end it.
- Messages of over 32 KiB are decoded and encoded on other threads than those that carry the workers' sessions.

## The tests

In `hostile_requests.rs`, `a_request_is_refused_before_it_grows_past_twelve_times_its_size`, `those_who_wait_for_a_job_share_its_request` and `a_worker_hangs_up_on_a_short_request_that_would_take_much_memory`
fail on the old binary. `a_long_list_whose_files_share_many_delete_files_is_decoded` shows that the densest real request still passes. The parts have `every_kind_of_allocation_is_charged_about_its_size` and
`no_role_can_make_a_coordinator_hold_more_replies_than_its_budget`. No test shows the turn that outlasts a hang-up. By hand, the same readers now took the leader from 133 MiB to 180.
Six hand-made lists of 20 and 60 MiB at once took it to 758 MiB, and the 300 clients no further. A join committed after each, under the same leader.

`a_reader_cannot_ask_for_anything_of_unbounded_size` keeps its two largest requests, which are now refused while they are decoded. The limits on keys and columns that they used to reach are each tried one past the limit.

## What it cost

A client's list with more than about nine million pairs of a data file and a delete file is refused. At most eight reads of clients are answered at once. A coordinator's memory for the messages of one role is now
bounded by about 1.5 GiB, and one request by 512 MiB, apart from the slack of growing lists. No format or message changed.

## The attempt to break it

An independent review stopped no node. It sent about 160,000 mutations of real requests, with a reader's key and a client's, to a leader and a worker. Neither ended or panicked.

Nor did it find ordinary use that is refused. A client's list of 200,000 long URLs, in 61 MiB, and a `load` of 1,048,576 files were both decoded, and the leader peaked at 277 MiB. A list of a million files with partition values
is over the older limit on a message. With 60 `tables` commands paused, `status` and `tables` were answered at once. With every worker paused, and a drop and 40 reads under way, they took at most 1.5 s.

The changed tests are as strict as before. `a_reader_cannot_ask_for_anything_of_unbounded_size` still has both large requests refused, and now tries each limit one past its edge. The unit tests charge 64 requests where they
charged 128 because each may now take more of a smaller budget, and the one assertion that went said that a client's replies have no budget, which was the bug.

The tests that hold a connection to the leader could fail with `NotLeader` if a stall of the machine caused an election. They now have one coordinator, and ask again while it waits for its witnesses. No assertion changed, apart from there being
one coordinator to measure. They passed ten times while all their processes were stopped for up to 5 s about every 4 s. The leader grew by at most 18 MiB, where they allow 96 and 150.

A second review read that change, and found the tests as strict as before. They ask again only after the two refusals that tell any client to, and one that never ends still fails the test. The leader was the only coordinator to get the measured request.
The six tests with one coordinator passed four more runs, in each of which all their processes were stopped four times for 6 s. A lone coordinator that was stopped for 15 s kept its lead.
