# B104: a leader whose address had moved kept the cluster down

**Found by** a model that tested the core.

**How it showed.** One of three coordinators was dead, and the leader's address moved to a standby while the original could still dial out. No request was served.

**Cause.** The follower still had the original's heartbeats, so it stayed in its epoch. The original never calls its own address, so it never invited the standby. No worker or client could reach it.

**Fix.** A follower already ignored the heartbeats of a leader whose status says that it has lost its majority. It now does the same if another node answers for the leader's seat. It then leaves the epoch, and bootstraps the next with the standby.
Leaving an epoch is always safe, and the workers' promises fence the original as before.

**Cost.** None. **Test.** `a_leader_whose_address_has_gone_to_a_standby_does_not_hold_the_only_follower`.
