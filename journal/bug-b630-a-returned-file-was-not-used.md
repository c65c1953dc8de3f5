# B630: a returned file was not used

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** A folder was away for 40 s while its managed copies' worker was down. It came back, and the join still failed.

**Cause.** A file that was present again was read only if it had no holder at all, and a holder that is down counted.

**Fix.** It is read if it has no *live* holder.

**Test.** Its case in `cases_attaching.py`.

**Cost.** A changed file of the old size is read at each look-up while its holders are down.
