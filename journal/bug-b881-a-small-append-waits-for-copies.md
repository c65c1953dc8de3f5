# B881: a small append waits while a large one makes lost copies again

**Found by** a model that tested a development build. It is open, and came with [the turns of edits](edits-take-turns.md). It costs only time.

**How it showed.** An append of 20 MB to a table with no partitions lost one holder of its result before its commit, on links of 1 Mbit. Locally a one-row append then took 42 s and 53 s, and ended with the large one.
Before the change it took under a second.

**Cause,** from reading `jobs/adoption.rs`. A result that is not recut enters the table by links, like the table's own files, and `has_own_copies` looks only at files that are not linked.
So the edit holds the turn throughout the copying, which is progress.

It has no test yet.
