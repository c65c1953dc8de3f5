# K23: a restart waits after the clocks have jumped back

**Found by** the model that fixed [A5](bug-a5-a-clock-that-jumps-back.md), of which this is the rest.

**How it showed.** An epoch E is numbered by a clock that is ahead, gives a position to one worker, and is forgotten with the coordinators' disks. The next epoch F gets a lower number.
If that worker first calls during a later bootstrap, its position looks like a lost commit, and the coordinators wait.

**Cause.** Only the clock put F above an epoch that its founders had forgotten.

**Ignoring that worker** once enough others vouch was rejected. Its objection is all that saves a commit when [two witnesses are on old disks](bug-k3-old-disks-forget-a-commit.md).

## The fix

No objection is weakened. F gets the higher number, as it would with right clocks (`quorum/src/rules/numbering.rs`).

- If E needed the witnesses' promises, that was already so. F's vouchers include a worker that promised, and F is numbered beyond every promise.
- If more than a bare majority founded E from memory, it needed none, and left no trace. Such an epoch now takes the very next number, and reads no clock. Every other epoch leaves a gap of 64 after the newest that it knows.

The next number must be unused, even by an epoch that wrote to one absent disk only. So a process now reports the latest epoch that it has been in. Those founders share a process with every majority.

**Cost.** None in time or formats.

**Tests.** `an_epoch_comes_after_a_forgotten_one_though_the_clock_has_jumped_back` tests the rule. The quorum model gives each bootstrap from memory that number too. It was not shown on real processes.

## What is left, and why

E can still be the higher if `recover` founded it, if its log had no witness, if the promises were lost with the workers' disks, or after 64 forgotten epochs in a row. The wait is then needed.

1. The clocks are ahead. `recover` founds E from a backup with only the worker A, and confirms nothing. The coordinators' own disks are found, the clocks are corrected, and the other workers vouch for F. Later the coordinators restart, and A calls.
2. The clocks are right, and F comes first, without A. Then `recover` founds E from the same backup with only A, and confirms a commit. The coordinators restart on their disks of F, and all workers call.

Choose the clocks so that E and F have the same numbers in both, and let E log as many entries. Then every disk holds the same log or position in both. To go on loses a confirmed commit in the second, although a worker that knows of it has answered.

`a_position_from_before_the_clocks_jumped_back_stops_no_restart_in_which_it_first_shows` gives one worker such a position, with no promise behind it, and is still expected to fail.

## Review

A model that reviewed it, by reading, found that the proof holds.
