# Power loss on separate machines

Killing a process leaves the page cache alone, so it cannot tell a sync from a missing one. The chaos run imitates power loss with a shim.
This is the test without one: virtual machines whose data disk really drops what was not synced.

## Set-up

Three coordinators and eight workers, one core each, and a client on a machine of its own. Links at 100 Mbit/s, `--memory 64MiB`.
0.8 GB of nightly data gave 18,660,130 rows in about 560 segments, and a calm join took 14.5 to 15.4 s. Each join replaced the last one's table.
We used `form`, `start` and `verify` of the [fleet driver](../docs/development/fleet.md). *Exact* means that the export matched the digest that
DuckDB made from the inputs. Machines were started again within four seconds, unless stated.

## During a join

| Lost power | At | Segments that the new leader found in the ledger | Then | Result |
|---|---|---|---|---|
| all eleven | 60% | 306, of 557 in the end | 8.0 s, 220 MB shuffled | exact |
| all eleven | 80% | 461 of 567 | 4.7 s, 87 MB shuffled | exact |
| the leader | 40% | 189 of 556 | 7.0 s | exact |
| one worker | 50% | the leader stayed | 17.3 s in all, 31 MB sent again | exact |

A whole join shuffles 499 MB, so these resumed and did not start again. We also listed the disks before anything restarted. They held 311 and 465
segments twice, so the ledger had missed only five and four that were finished.

## Just after the commit

Power went between the client's exit and a listing of the disks 1 to 3.5 s later. The kernel waits 30 s before it writes by itself.

| Lost power | Left off during the export | Segments on two machines, with equal MD5 | Export |
|---|---|---|---|
| all eleven | a worker | 565 of 565 | exact |
| all eleven | the coordinator that had led | 572 of 572 | exact |
| one worker | another worker | 561 of 561 | exact |
| the leader | the leader | not listed | exact |

Every segment had two equal copies, so any other one worker could have been left off as well.

## The test can fail

We ran the workers with `fsync` and `fdatasync` replaced by functions that do nothing, and cut all power after the commit.
None of the 562 segments was left. `tables` showed `562 files unavailable`, and `export` failed, named missing segments, and left no folder.

## Other faults, once each

| Fault | Time | Result |
|---|---|---|
| The clocks of all coordinators and two workers jump by a day, some forwards and some back, and return 5 s later | 15.3 s | exact, same leader |
| One worker's disk is full from 6 s on | 16.8 s | exact; 21 MB sent again |
| One worker's disk is capped at 1 MiB/s and 20 operations a second | 28.0 s | exact; 104 MB sent again |

The crawling disk cost the most. Every row was joined by 20 s, and the last eight went on copies.
The joins with a full and a crawling disk also showed a fault of wording: progress called those workers' *links* slow, and no warning named the disk.
