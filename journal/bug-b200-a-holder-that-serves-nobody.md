# B200: a refresh failed if a kept file's only holder served no other worker

**Found by** the simulator, in seed 80,000,005 of its [first 800 with refreshes](refreshes-in-the-simulator.md). It was not run on real processes.

**How it showed.** One holder of a file died, and the other's data port was closed to all workers. An `unchanged` refresh could make no second copy, and failed at its stall timeout, though four healthy workers had all the input.

**Cause.** At its timeout, a job makes again what it cannot read. It took a file for readable if a holder was live, which only means that the leader hears it.

**Fix.** At that point, a holder that serves nobody counts as none. A join already treats its own segments so. Seed 80,003,152 showed the same mistake in an adoption. The cost is a full join, after one stall timeout.
Joining in full after every such timeout was not built, since full disks would then fail a refresh only after a second one.

**Test.** The seeds from 80,000,000.
