# B82: one refusal kept other workers from retiring

Two models found it, one that tested the operator's tools and one that checked a record of requests. Of 68 workers, the last 4 never began to retire if an earlier one was refused. With fewer, it was a race (4 of 13 clusters).

The command sent its requests 64 at a time, and returned at the first error, which dropped those in flight too. Its waiting had the same mistake: it ended at the first retirement that stalled, and said nothing of the others.

It now keeps an outcome for each worker. It begins all, follows them in turn, and gives up only when none has advanced for the stall timeout. The error has a line for each worker that is left, and the JSON lists them as `left`.
Only the loss of the quorum ends it early.

The cost is that exit code 2 comes only once the others have retired. The refusals are printed at once.

The tests are `refusals_stop_no_other_retirement_and_are_all_named` and `every_retirement_that_stalls_is_named`, in `cli/tests/binary/retiring.rs`.
