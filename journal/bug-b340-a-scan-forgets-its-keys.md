# B340 to B342: a scan forgot its keys, a refused copy counted as progress, and a task never fitted

## B340

**Found by** reading `ScanWork::decode` while adding [lists](maps-and-lists.md). A scan that waits over 5 s for its input gives up its thread, and begins again with nothing downloaded.
Its test of keys was kept among the downloads, so the second attempt took every row.

No result was wrong. If another holder had scanned the split too, the two differed, and the join was redone. Otherwise the assembly refused a scan with no set, so the night became a full join, and blamed the table's record. A sieved join lost its sieve in the same way.

**Fix.** The test outlasts the attempt. `a_refresh_whose_scans_give_way_still_takes_only_the_changed_keys` hangs the big table's folder until another join has needed the threads.

## B341

**Found by** simulator seed 85000172. An unchanged refresh had lost a holder, and the only other worker had a full disk. It was still running 180 s later, with a stall timeout of 120 s.
Each file's copy may be sent four times and still count as progress. With twelve files and a pause after each refusal, that reset the timer for 160 s. More files would have made it longer.

**Fix.** Once a worker's disk has refused a copy, an attempt there counts only after 5 s beyond the furthest one, until it has stored a copy. Without those 5 s the seed still failed, since heartbeats catch each attempt at another point. The seed is among the 400 of `a_refresh_by_maps_succeeds_only_with_two_sound_copies_while_workers_die`.

## B342

**Found by** seed 85000268. A group's task is sized by its own rows, and counts on a slice of the small table. If it gets none, it must receive the small table's rows of all its partitions.
`Sizes::fit` was written for one hot partition, and cut only along splits. So a task of 90 partitions never fitted in any worker's scratch, and failed on one after another until the stall timeout.

**Fix.** `fit` halves the partitions first, which repeats nothing. I took this for the cause of [B209](bug-b209-refreshes-on-scarce-scratch.md), but that seed still fails. There one of three refreshes gets nothing accepted while the others advance.
