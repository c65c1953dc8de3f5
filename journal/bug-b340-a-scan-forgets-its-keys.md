# B340, B341: a scan that gave way forgot its keys, and a refused copy counted as progress

## B340

**Found by** reading `ScanWork::decode` while adding [lists](maps-and-lists.md). A scan that waits over 5 s for its input gives up its thread, and begins again with nothing downloaded.
Its test of keys was kept among the downloads, so the second attempt took every row.

No result was wrong. The scan reported no set, which the assembly refuses, so the night became a full join, and blamed the table's record. A sieved join lost its sieve in the same way.

**Fix.** The test outlasts the attempt. `a_refresh_whose_scans_give_way_still_takes_only_the_changed_keys` hangs the big table's folder until another join has needed the threads.

## B341

**Found by** simulator seed 85000172. An unchanged refresh had lost a holder, and the only other worker had a full disk. It was still running 180 s later, with a stall timeout of 120 s.
Each file's copy may be sent four times and still count as progress. With six files and a pause after each refusal, that reset the timer for 160 s. More files would have made it longer.

**Fix.** Once a worker's disk has refused a copy, only bytes beyond a file's furthest attempt count there, until it has stored one. The seed is among the 400 of `a_refresh_by_maps_succeeds_only_with_two_sound_copies_while_workers_die`.
