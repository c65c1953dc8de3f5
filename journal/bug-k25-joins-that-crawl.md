# K25: a join crawls on a slow disk, behind a scarce uplink, or with `--placement even`

This is open. It is what remains of [A8](bug-a8-joins-that-crawl.md). **Found by** models that [played random faults in the simulator](bug-f1-healthy-joins-failed-as-stuck.md). In each case the join still advances.

| Case | Cause | What was tried | Expected to fail |
|---|---|---|---|
| A slow disk, and many passes | One of two workers has the disk, and still scans most of the input in each of eight passes. | It was traced. | `a_join_of_many_passes_beside_a_slow_disk_ends_in_time` |
| A slow disk that the joins must use | They have not ended after 1,500 s, with that disk at a tenth of its speed. | It was traced. Whether any schedule could end in time is not known. | `joins_on_a_slow_disk_end_in_time` |
| Uplinks of 82 kB/s | 61 copies share them with the fetches of 104 tasks, so none ends for minutes. | It was traced. Tasks are limited for each worker, and a fix needs a limit for each uplink. | `a_join_behind_scarce_uplinks_has_a_segment_accepted_soon` |
| `--placement even` | It ignores the speed of links, by definition. | [Runs of up to 200 workers](bug-a8-joins-that-crawl.md#--placement-even-in-a-crowd-which-is-still-open). The fix is the default placement. | `even_placement_is_not_held_up_by_a_slow_link` |

All four still fail after [the fix of K28](bug-k28-old-rates.md#the-second-fix).
