# K43: short joins pass the bound of 1.5

This is open. It is what remains of [F9](bug-f9-slow-links-and-short-joins.md), which has the runs and the fixes so far. **Found by** a model that timed those fixes.

**How it shows.** With 5% of the links slowed to a tenth midway, a join of 3 s has taken 2.24 times as long, and one of 18 s on 40 workers 2.37 times.

**Causes.** Half of a short join is no longer than it takes to find the slow link and to move its work. In the longer one, a file had both copies behind slow links, and needed 7.3 s on one of them, where the bound leaves 9 s and the verdict took 4 s.

**What was tried.** Three ways to decide sooner were built, and projected on 64 seeds of a join of 1.36 s on 20 workers. None changed the calm time.

| Change | Seeds past the bound | Worst |
|---|--:|--:|
| None | 6 | 1.77 |
| One bad round is enough for a verdict | 5 | 1.60 |
| The last tasks are raced after 0.3 s in place of 1 s | 5 | 1.77 |
| Rounds are half as long | 0 | 1.45 |
| All three | 0 | 1.42 |

Shorter rounds are the thing to try next. They were not kept, since they have not been timed on real processes. A round is then one heartbeat, so any jitter leaves it empty, and the projection has little.
The last such halving [made calm joins of 3 s take 0.2 s longer](bug-f9-slow-links-and-short-joins.md#what-it-cost), and a slower calm run is no fix. It may need more frequent heartbeats in a join's first seconds.

**Test.** `a_join_of_about_a_second_keeps_the_bound_when_a_link_slows_midway` is expected to fail. The simulator does not show the case of 40 workers.
