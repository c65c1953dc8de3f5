# What the fixes of c19fc0fc cost

Commit 546a3bc6 alternated with c19fc0fc three times, on a quiet machine of 32 cores. It has every fix up to B273, and none of B280 to B283.

| Workload | c19fc0fc | 546a3bc6 |
|---|---|---|
| `testbed scenario calm --size fast`, checked, in seconds | 8.65, 8.75, 8.64 | 8.20, 8.09, 8.12 |
| its CPU seconds | 213, 218, 219 | 207, 206, 208 |
| a join of 1 MB on a local cluster, median of 20, in ms | 53.2, 55.8, 52.4 | 54.0, 55.4, 55.1 |
| `tables`, median of 20, in ms | 18.4, 17.5, 17.8 | 16.7, 16.9, 16.5 |

Nothing here got slower. The gain of 6% was not sought. We guess that it comes from releases being built in fewer codegen units, but did not time that by itself.

**Not timed:** anything in a store, a refresh, and the `libm` crate against the system's library. Our statement for the last had no `--into`, which c19fc0fc needs.
It did show that a sum of `exp` over 50 million rows, with no cluster, keeps only four or five of 32 cores busy.
