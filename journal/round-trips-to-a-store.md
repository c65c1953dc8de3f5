# Requests and round trips to a store

Through [the realistic store](uploads-under-throttling.md#the-proxy), joins waited for requests while their links were idle. A quarter of the standard size took 23 s to its last task, and 10 s more to its commit.

## What was changed

| Change | Why |
|---|---|
| [Larger tasks, and an estimate for every large merge](file-sizes.md#larger-tasks-after-all) | A task costs two writes, and a merge moves every byte twice more. |
| A worker reports each short index to the leader, which hands it to whoever lists that segment | The store allows 20 workers 275 reads a second, so 1,500 indexes took over 5 s after the last task. The index is still written, since a new leader has no others. |
| Small writes keep a pace of their own | The gap between parts is wide because a refusal wastes one. It also delayed each index, whose refusal wastes nothing. |
| Listings are hedged, and reads after 1 s in place of 3 | One request in a thousand hangs, so a step with a thousand reads nearly always waited. |
| A table's two probes run at once, and a task that only lists files does not first look for its list | Four round trips fewer. |

With wholly separate paces, a join of 420 MB at three writes a second sent 1.04 to 1.075 times its result, in 100 to 136 s. So a refused small write now widens the parts' gap by a fifth: 1.03 to 1.05, in 129 to 160 s.
Doubling that gap saved little more, and took 180 s. Those runs had a load of about 150, and the runs below were made before this.

Two ways to save the index's write were rejected. In the data's own object, the ETag could not be known. Under another prefix, it would only have suited the proxy's idea of a prefix.

## At the standard size

One run of each, optimized, on a quiet machine. DuckDB checked every result. The store refused no request in any of them, and uploads were at most 1.006 times the result.

| Scenario | Last task, s | Commit, s | Files | Over its baseline | Bar | Before |
|---|--:|--:|--:|--:|--:|--:|
| `realistic-s3-calm` | 45.0 | 46.9 | 613 | | | |
| `realistic-s3-late` | 47.0 | 48.8 | 607 | 1.04 | 1.15 | |
| `spot-losses` | 55.0 | 56.8 | 568 | 1.21 | 1.3 | |
| `days-unpartitioned` | 45.3 | 47.2 | 617 | | | |
| `days-partitioned` | 51.6 | 54.5 | 1,749 | 1.15 | 1.25 | 2.01, smaller and on a busy machine |
| `urgent-alone` | 14.0 | 15.8 | 639 | | | 33.2 s |
| `urgent` | 16.5 | 19.0 | 655 | **1.20** | 1.15 | 1.67 |
| `tiny-alone` | 0.9 | **2.4** | 1 | | 2 s | 2.6 to 4.7 s |

The changes were not timed one by one, but they act on different phases. In `urgent-alone`, the first and third took the last task from 23.4 s to 14.0. The others took the rest from 9.8 s to 1.8.

**A tiny join misses its bar even alone.** It still makes 23 requests one after another: six to check the table, four to read and write its rows, and 13 to commit. Five of those could overlap others.
The rest of the commit's order is what makes it safe beside a restored copy of the cluster and a cleaned log. Behind large joins, a small one now has download threads of its own and needs no room for
an upload of under 256 KiB. That was not timed, and neither were `spot-replaced` and `days-slow-both`.

The 9,841 moves that `days-slow-both` once made seem to come from starved processors, and not from groups. At a load of 400, `days-unpartitioned` made 2,286 with no slow link. On the quiet machine it made 2.

## Fast links

**Columns.** A row group's ranges go to scratch anyway, so they need no buffer of their own, only 768 KiB for each connection. They are now fetched at once. If there are more than connections, the smallest gaps are
read too, up to as many bytes as are wanted. Reading all gaps of a few MiB would have been simpler, but would cost a slow link up to the whole file. Seconds to scan 16 files of 40 columns at 100 ms, in two runs:

| | All 40 | 20 adjacent | Every other |
|---|--:|--:|--:|
| Before | 8.0, 7.9 | 6.5, 6.5 | 23.7, 23.9 |
| Now | 7.3, 7.0 | 6.5, 6.6 | 5.7, 5.7 |

A row group of 128 MiB is now six requests and not 16. By arithmetic the 64 TB job then makes 2,100 reads a second, which is under half of S3's and of Google's rate, and HDFS's name node gets 0.4 of the calls.

**Uploads.** Six parts in flight carry 3 Gbit/s. A larger fixed share would be taken from the runs of every join, and on a slow link it would only crowd out pulls. So further parts borrow the free part of
half of the blocks' memory, inside a window that widens while parts get 45 MB/s or more. On a simulated clock and a link of 12 Gbit/s, a flag in place of the window carried 8.1 Gbit/s, since all parts
borrowed at once and then none. A window that moved by one for each part swung too, and carried 9.6. With steps of a half and a quarter it passes 10, and a link of 1 Gbit/s borrows nothing.
**No real run has shown 10 Gbit/s.** The one try, of 1 GB at a load of 90 and before the window, moved 7.1 down and 2.3 up.

## Naming the store

A slow transfer with the store could be the link's fault. The store is named if the median worker waits for it, and its link has no queue or has carried 2.5 times as much from peers. Waits for `--bandwidth` do not count.
The store's rates go only into the time that is reported, since moving work between workers cannot avoid a store that they share.

Four workers joined 154 MB through connections of 0.6 MB/s. From its second sample on, progress named the store. It said 42 s when 48 were left, 46 when 28 were, and 7 when 16 were, with one jump to 67 s
as the first uploads began. A dry run afterwards said 55 s for that join, which took 64 with the listing of its inputs.

## What the simulator found

Larger tasks shifted seed 412010006, and a job that waited for its turn at a table failed as stuck, in two ways. A request went again to the worker that had just failed it, or to one whose disk was known to hang.
And a job whose turn came late had only the rest of its stall timeout. Both are fixed, and the seed is unchanged.

The test server's gate held one listing, which a hedge would now pass. Hedges carry the header `amz-sdk-request`, so the gate holds them too, and leaves them out of its count of bytes.

A later run, on 7e5cb147, has [`urgent` and `spot-replaced` within their bars](benchmarks-until-c19fc0fc.md#through-a-realistic-store). One process of 24 threads moved 8.8 Gbit/s down and 8.3 up through the proxy,
over the middle 80% of 11 GB each way. The host was contended, and the join named its disks as the limit.
