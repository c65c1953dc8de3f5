# B892: the case of a burst of appends asserted a speed

**Found by** repeating the 98 newest cases six times each on a machine with six times as many runnable threads as cores. This one failed once in those 588 runs, and again in a full run.

**How it showed.** A `load` beside 50 appends got no reply within its stall timeout of 10 s. No leader changed. In the first failure no job ended for 24 s, which was not explained further.

**Cause.** With syncs of 100 ms a load takes several rounds of witnessing, and the case left it little slack. [B710](bug-b710-a-burst-held-up-other-tables.md) is that a load waits for as long as commits keep coming, which seconds measure only on a quiet machine. Four local runs of each, side by side:

| Build | A typical load | The longest | Commits during the longest |
|---|--:|--:|--:|
| 8c22211a, with the bug | | 19 to 25 s | 29 to 41 |
| 439b13bc | 8.6 s | 8.6 to 12.5 s | 5 to 7 |
| 98a1cbf5 | 6.8 s | 8.6 to 16.5 s | 4 to 8 |

**Fix.** The case counts the commits that pass a load, and allows 16. The load has the usual long stall timeout, and must still exit with 0. The burst and the syncs are unchanged.

**What it no longer shows.** That a stall timeout of 10 s suffices there. On a busy machine it does not.

## The review

The reviewer is a model that did not write the change. It ran the new case five times on each of two builds, all ten at once on a busy machine. It did not run the old case.

| Build | Result |
|---|---|
| 8c22211a, with the bug | 5 of 5 failed, after 25, 28, 36, 36 and 45 commits |
| With the fix | 5 of 5 passed |

**The old case was at fault.** It allowed 10 s where the table above has 6.8 to 8.6 s for a typical load, so a busy machine could fail it without B710. In the loads that were too slow there, only 4 to 8 commits passed.

**The new case is as strict for B710.** The burst and the syncs are the same, and the limit of 16 lies well between the counts with and without the bug.

**Reservations.**

- The 24 s in which no job ended remain unexplained, so the system is not cleared of that failure. It does not look like B710, in which commits keep coming. The new case would pass such a standstill, since its clock stops too.
- B710 records loads of at most 4.1 s after its fix. Nothing here explains why they now take longer, and the new case would not notice a further slowing.
- The count depends on the wording of a log line. If that changes, the count is 0 and the case passes. It should also assert that it has counted the 50 appends.

The case has since come to check that it counted every append.
