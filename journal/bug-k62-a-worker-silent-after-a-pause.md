# K62: a worker once stayed silent after a pause

It is not explained. A model [paused two workers in turn](bug-a7-a-doomed-join-fails-late.md) for 7 s, under a stall timeout of 12 s. One of 19 runs failed and named the first worker. The logs were not kept.

The worker's search for a leader was read for a wait with no end. Each coordinator is called on its own, each hello has a timeout, and the mean pause between two is at most 1 s. Only a write after a clock has jumped back is awaited with no limit.
A guess is that a loaded machine used up the 5 s between the pause and the timeout.

`workers_that_are_paused_in_turn_under_a_join_are_all_heard_again`, in `pauses.rs`, submits a join and pauses each of three workers until it is shown as down. All came back, and the result was right. It was run once.
