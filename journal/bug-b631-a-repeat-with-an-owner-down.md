# B631: a repeat failed while an owner was down

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** `attach --replicate --allow-absent-workers --job-id` committed with a worker down. The same command then exited with 2, since a kept file could "no longer be found".

**Cause.** The repeat excused only files with no owner. A kept file's absent owner is not among its holders, so nothing seemed to be in doubt.

**Fix.** The repeat goes by the attach's own rule: a file that nobody lists stays if it has a managed copy and some owner has not looked.

**Test.** Its case in `cases_attaching.py`.

**Cost.** None.
