# K19: a worker that was cut off served revoked keys and dropped tables

A model that read the manual for known bugs listed it. The cause was a choice: a [permission to read](authorizing-reads.md) had no end, so that a read would need no coordinator.
A worker cannot tell a cut from the loss of the quorum, so any bound on the first ends reads during the second.

## Fix

A worker serves rows only under a lease of 60 s, which it renews every 10 s. That holds for node keys too, and is checked within a long answer, whose pace the receiver sets.

| What renews it | Verdict |
|---|---|
| Any order or heartbeat | A worker that was paused finds old ones in its socket, and would serve for another minute. |
| An answer that waits for the quorum and the witnesses | Repairs would stop just when witnesses are missing. |
| An answer at once, counted from when the worker asked | Chosen. Orders arrive in sequence, so every earlier revocation has come before it. |

## Cost and test

After 50 to 60 s without a leader, reads, shuffles and copies wait for one. So does a worker whose round trip to the leader takes over 25 s, for part of the time.
The leader answers one small question for each worker every 10 s.

The test is `a_worker_serves_only_for_a_minute_after_it_last_heard_from_a_leader`, in `cli/tests/binary/keys.rs`.
