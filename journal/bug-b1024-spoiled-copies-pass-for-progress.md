# B1024: under changing leaders, spoiled copies keep a join alive

**Found by** a model that tested the release binary.

**How it shows.** One of two workers spoils every file that it stores. Under one leader a join with a stall timeout of 8 s fails after 16 s, and names the disk. If the leader is replaced every 5 s or every 15 s, the join is still running after ten or more stall timeouts under leaders.
An insert and an update do the same, in their joins. A load, an attach and an unchanged refresh fail. Nothing is committed. It is older than [the mark](the-high-water-mark.md).

**Cause,** from reading. Each copy that lands is a gain in the ledger, which wipes out the time spent under earlier leaders. The bound on such entries, `StallDetector::copies_entered`, and the fleet's count of spoiled copies both begin at zero in each term.

**Open.** A copy could count across leaders only if it takes the join beyond its mark.

**Test.** `a_join_whose_copies_are_all_spoiled_fails_though_its_leaders_keep_changing` is expected to fail.
