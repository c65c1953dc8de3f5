# B80: after a replacement, `recover` failed with the usual command lines

**Found by** a model that tested the operator's procedures.

**How it showed.** A coordinator had been replaced, and the others' `--peers` not updated, which the manual allows. After the loss of every disk, `recover` waited for the replaced one, and `status` advised `init`.

**Cause.** Only the coordinators' disks overrode `--peers`. The workers had the present list, but never told it.

**Fix.** A worker's hello has its list. A coordinator with no log takes the list of the worker with the latest position, if all on it answer and some of its own `--peers` do not. So an operator can still recover onto other addresses.

The list is taken as version 0 and is not stored, exactly as if it had been on the command line. Giving it a version was rejected: a worker's list may be old or never committed, and would then spread to coordinators that know better.
[Backups from before a replacement](bug-new-backups-from-before-a-replacement.md) need more.

**Cost.** None in a running cluster. Such a coordinator checks every 2 s, and until then `status` can still advise `init`, which refuses.

**Test.** `empty_coordinators_are_recovered_with_the_peers_that_they_had_before_a_replacement`.

**The attempt to break it.** Another model found two gaps. If the operator recovers onto other addresses while all of the old list still answer, and the empty coordinators boot seconds apart, they can end with different lists, and `recover` exits with 1.
That worked before. The fix was kept, since B80 takes only the usual command lines. And a list with a vacant seat is ignored, so a half-finished replacement cannot be recovered from empty disks with the old `--peers`.

**The second fix** closes both (`quorum/src/hearsay.rs`). The first choice was final, so it depended on the order of the starts. It is now made anew every 2 s: a coordinator keeps its `--peers` if all of them answer and were given the same, and else takes the workers' list if all on that answer.
Asking only whether they answer was not enough: with the replaced one running and one command line updated, two lists would both stand. A list that is one short has a vacant seat, which a repeat of `replace-coordinator` fills.
A coordinator that has a log chooses only a list that has kept it. That covers a restart just after `recover` has formed the quorum, before the list is logged again.

It costs one more message between coordinators. The tests are `empty_coordinators_that_start_in_turn_agree_on_their_peers`, and the [interrupted replacements](interrupting-every-procedure.md).
