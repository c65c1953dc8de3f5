# B608: a drop between two recoveries was undone

**Found by** an independent review by a model. A partial recovery brought back an old version of `t`, which was then dropped. The next `recover` found the later version, and gave it the name.

**Cause.** A drop was recorded only by version, so it did not reach one that the catalog had never heard of.

**Fix.** The drop's [ending](bug-b606-dropped-table-returned.md) covers every version of that name that was committed before it.

**Cost.** None beyond that of endings.

**Test.** The case `a_table_that_is_dropped_between_two_recoveries_stays_away`.
