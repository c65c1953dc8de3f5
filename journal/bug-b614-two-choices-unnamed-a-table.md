# B614: two opposite choices at once left a table without its name

**Found by** an independent review by a model. Two `recover --choose` ran at once. Both exited with 0, and the name went to neither version.

**Cause.** Each recorded the other's version as renamed. Nothing checked that the catalog was still the one for which the plan was made.

**Fix.** A recovery's first step says which rulings its plan has seen, and is refused with exit code 2 if others have been made since. A plan also counts the catalog's rulings, which the workers may not have yet.

**Cost.** None.

**Test.** The case `of_two_opposite_choices_at_once_only_one_succeeds`.
