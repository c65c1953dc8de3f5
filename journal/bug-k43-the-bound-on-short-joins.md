# K43: short joins pass the bound of 1.5

This is open. It is what remains of [F9](bug-f9-slow-links-and-short-joins.md), which has the runs and the fixes so far. **Found by** a model that timed those fixes.

**How it shows.** With 5% of the links slowed to a tenth midway, a join of 3 s has taken 2.24 times as long, and one of 18 s on 40 workers 2.37 times.

**Causes.** Half of a short join is no longer than it takes to find the slow link and to move its work. In the longer one, a file had both copies behind slow links, and needed 7.3 s on one of them, where the bound leaves 9 s and the verdict took 4 s.

**Test.** `a_join_of_about_a_second_keeps_the_bound_when_a_link_slows_midway` is expected to fail. The simulator does not show the case of 40 workers.
