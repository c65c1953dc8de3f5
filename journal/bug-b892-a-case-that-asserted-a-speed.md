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
