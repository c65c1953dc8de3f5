# B850: a wide `MERGE` was refused

A model that tested the binary found it. A `MERGE` that cast or computed 300 columns exited with 2: "303 steps after a join are too many". It was a regression of [The table owns its columns](the-table-owns-its-columns.md), and was never released.

**Cause.** Each column is now a choice among whole columns, so its new value is computed in a step before it. The planner put each value just before its own choice, and neighbouring computations share a step only if neither reads the other.

**Fix.** A projection computes the operands of all its choices first, so it takes two steps however wide it is. It costs nothing.

**Test.** The trial `columns-wide`.
