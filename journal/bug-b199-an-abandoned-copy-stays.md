# B199: a copy that an unchanged refresh had abandoned stayed on a disk, unlisted

**Found by** the simulator, on its [first seeds with refreshes](refreshes-in-the-simulator.md): 5 of 400. It was not run on real processes.

**How it showed.** A holder was away, so an `unchanged` refresh began to copy its files. The holder returned, and the copies were abandoned. One that had just landed was never counted or deleted, until its worker's next session.

**Cause.** A worker does not report a copy that it was told to abandon. Repair therefore sweeps that worker, and a commit sweeps all. Since [B25](bug-b25-unchanged-asks-no-holder.md), such a refresh copies under the names of an old version, and did neither.

**Fix.** A job that abandons a copy of a committed version's file has that worker swept. That costs one listing.
Sweeping every worker after each unchanged refresh would be less code, but would cost a listing from each on calm nights too.

**Test.** The seeds from 80,000,000.
