# B731: only a stalled join has the lead handed over

**Found by** a model that tested the release binary. **It is open.**

## How it showed

The two holders of a file were cut off from the leader, and reached both other coordinators. A join of that table had the lead handed over, and committed in 6 s. An append to it exited with 1 after its stall timeout. With one worker cut off, so did an attach.

## The cause

By reading: `Handover::is_due` asks only the stall timers of joins. Those of adoptions, errands, loads and attaches never count.
