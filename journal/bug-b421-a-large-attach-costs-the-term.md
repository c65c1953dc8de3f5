# B421: the commit of a million files cost the leader its term, for ever

**Found by** `simulate standins --workers 2000 --gigabytes 640000`, on a rented machine of eight cores. Both tables have 1.25 million files together.

**How it showed.** A second after the leader had published the attach, its followers elected another. The entry was lost, the new leader listed all files again, and 20 s later the same happened. That went on until we stopped it. On our own, faster machine it happened in one run of two.

**Cause.** The coordinator copied each batch before it proposed it, and did so on the one thread that sends Raft's heartbeats. To copy a million files takes longer than an election's timeout.

**Fix.** The batch is shared, and is encoded and freed on other threads. The same run then attached both tables at the first try, in 23 s.

**No test guards it.** One would have to time a thread, or build a million files. The command above shows it.
