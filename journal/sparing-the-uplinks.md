# Sending less across rack uplinks

[docs/racks.md](../docs/operations/racks.md) says what the engine does now. This is how it came about.

## The problem

With uplinks at a quarter of their workers' links, a join took 2.5 to 3.0 times the flat network's limit, on cores that were five sixths idle.
At full size, in ten racks of 40, it projected to 2 h 20 min or more, and the nightly job has two hours. [The model of resources](one-model-of-resources.md)
could name the uplinks, but did nothing about them unless the user gave up surviving the loss of a rack.

## The arithmetic came first

Take the input's bytes as 1, of which the small table is 1/16. Blocks are 0.71 of the Parquet that they come from, and the result is 0.84 on the testbed
and 0.95 in the projection. The bar of 1.6 allows 0.71 to cross with four racks, and two hours allow 1.32 with ten. With uniform keys:

| Way | Crosses, four racks | Crosses, ten racks |
|---|--:|--:|
| As on a flat network | 1.37 | 1.59 |
| 1. Pull each split from a holder in the receiver's rack | 1.20 | 1.52 |
| 2. Give each rack the small table once, and shuffle the big one inside racks. The result repeats the small table, and still has to be copied | 1.12 | 1.83 |
| 3. Join each task twice, in two racks, in place of copying its result | 1.07 | 1.28 |
| 3, with 1 | 0.71 | **1.14** |
| 3 and 1, with each task taking only files that both of its racks hold | **0.27** | 3.2 |
| 4. Keep both copies in one rack, with 1 | 0.36 | 0.57 |

The second copy alone is over the bar with four racks, and most of it with ten, so only way 3 could do. The last of its forms sends only the small table across, but once for
each pair of racks: 6 times with four, and 45 with ten. For popular keys the small side is next to nothing, so there it pays with any number of racks.
So the engine does not choose among fixed ways. For each task it asks whether a twin would send less than a copy, and whether cutting the task along the holders' racks would.

[Joining twice](join-twice.md) had lost before, on a flat network. That version sent the first worker's blocks on to the second. Here those would cross an uplink
in full, where a twin that pulls for itself finds a fifth or a half of them in its own rack.

## The same bytes from different blocks

Two different files for one segment would have changed the ledger, the manifest and every reader. So twins must write identical files, although they get
their rows from other senders, in other blocks and in another order. Five things stood in the way:

| What differed | What a twin does |
|---|---|
| The rows of a key came out in their order of arrival. | It sorts them by value. |
| The writer ends a page by its memory, which depends on which strings happen to share their bytes. | The sort copies every string, so the writer is given the same layout. |
| A partition that does not fit in memory was cut between blocks. | It measures each key's rows in a first pass, and cuts by key, or by the row's hash within a key. |
| The cache of encodings remembers what the worker wrote before. | It has a cache of its own. |
| A Bloom filter lets random strays through, and those change the sizes. | It uses none. |

None of this is trusted. The twin is an ordinary speculative task with an id of its own. If the two checksums agree, the leader sends the twin's worker the usual order to copy
the segment, and that worker finds that it has a file with that checksum, and links it. If anything else happens, the segment is copied. In traced runs on the testbed, none of
5,619 pairs differed. With Zipf keys, the result was 1% larger than without twins.

## Real runs

Commit `4c136fd5` can run each way by itself, and the next commit removes that switch with the ways that lost. The figures are of its code from before its last rebase.

These are the standard size on 20 separate machines of two cores, at 100 Mbit/s, in four racks, with an MTU of 9000. The network could limit only each *pair* of racks, so each
pair had a third of an uplink, which is stricter than one shared uplink. Traffic went through tunnels, and the machines' speeds vary. Each kind of keys had one data set, and every
result was checked. The limit is that of the run on a flat network: 38.5 s with Zipf keys and 37.6 s with uniform ones. With three runs, the median and the worst are given.

| Way | Zipf, s | Over the limit | Uniform, s | Over the limit | CPU s, Zipf / uniform | Result GB |
|---|--:|--:|--:|--:|--:|--:|
| None | 98.0 | 2.55 | 111.3 | 2.96 | 328 / 341 | 3.88 / 3.67 |
| 1 | 90.1 | 2.34 | 101.7 | 2.70 | 348 / 394 | 3.87 / 3.67 |
| 2, with 1 | 99.7 | 2.59 | 102.4 | 2.72 | 428 / 397 | 4.41 / 4.76 |
| **3 and 1, following the holders** | 48.1, 49.3 | **1.25**, 1.28 | 53.6, 53.8 | **1.43**, 1.43 | 558 / 700 | 3.89 / 5.30 |
| **4, with 1** | 29.1, 29.6 | **0.76**, 0.77 | 38.7, 40.9 | **1.03**, 1.09 | 310 / 332 | 3.87 / 3.67 |
| Flat network | 29.5 | 0.77 | 31.9 | 0.85 | 270 / 263 | 3.88 / 3.67 |
| Flat network, with 3 and 1 forced on | 29.7 | 0.77 | 49.7 | 1.32 | 526 / 688 | 3.91 / 5.38 |

The bars are 1.6, and 1.1 for way 4. Twins made 94 to 97% of the second copies.

With the scarce uplinks, one worker that was slow both ways took the time to 51.6 s with Zipf keys and 77.3 s with uniform ones, which is 1.07 and 1.44 times the medians above.
A lost worker took it to 51.6 and 74.2 s. So following the holders leaves little of the promised 1.5. We infer that this is because each group of splits is tied to two racks, and the
harmed rack's groups end last. These were single runs.

## Full size, projected

64 TB on 400 workers of eight cores, in ten racks, with one seed each. The projection charges a twin the same CPU as any task, and its twins never differ.

| Way | Zipf, s | Uniform, s | Crosses, over the input | Mean cores | Scratch GB |
|---|--:|--:|--:|--:|--:|
| None | 8407 | 9055 | 1.48 / 1.60 | 1.3 | 177 |
| 1 | 8106 | 8689 | 1.42 / 1.53 | 1.8 | 390 |
| 2, with 1 | 13623 | 13558 | 2.43 / 2.42 | 1.6 | 390 |
| 3 | 6934 | 7436 | 1.21 / 1.30 | 2.8 | 231 |
| **3 and 1, following the holders of popular keys** | **5959** | **6695** | 1.02 / 1.16 | 4.0 | 391 |
| **4, with 1** | **3137** | **3538** | 0.48 / 0.58 | 4.7 | 390 |

The bars are 7200 s, and 3600 s for way 4. Cores and scratch are those with Zipf keys. Way 2 lost badly, with a result of 94 TB in place of 61. The projection overstates that, since it repeats every parcel in every
rack, but the arithmetic above has it lose too. On 100 workers in ten racks, `slow-both`, `slow-out`, `late` and `crash` projected to at most 1.14 times the calm run with twins.

**On a flat network twins are not used.** With Zipf keys they cut the bytes on the links by 12 to 13%, which we had hoped would bring a calm run to 0.62 of the limit. It gained nothing on 20 machines, where the
busiest sender was full throughout and others were not. At full size it lost: 2855 s against 2586 with eight cores, all of them busy, and 2555 s against 2378 with sixteen.

## Under faults

The simulator's seeds from 800,000,000 have scarce uplinks. In 4,000 of them, 23,263 twins were kept as second copies and 3,998 came out in other bytes, where the model spoils one in 16 on purpose. Four seeds broke the promise that a job ends, and
each did so with these measures switched off too. In the chaos run, every other cluster of the rack series now has scarce uplinks. Of 233 joins in that series with seed 7, 47 kept twins as copies, 41 of them during a fault, and none broke a promise.

## What failed, or was guessed wrong

- *Switching on would be enough.* Over half of a share is opened during the scan, before any uplink can be judged, and those tasks had no twins. The standard size projected
  to 1.63 with Zipf keys and 2.36 with uniform ones. Revoking the tasks that had hardly begun made that 1.13 and 1.58.
- *A twin is just a speculative task.* For the ledger it is. But the stall timer laid all speculative tasks out in one region at every review, which suited a few and not thousands.
  A projection of 100 workers had not ended after eight minutes. A pair now counts as one task there, and it takes 44 s.
- *A second scan costs only idle processors.* In seed 800000502, two slow disks made their rack's uplink look full. Those two disks alone held some files, and the join stalled.
  Extra scans now wait while their disk is slow or saturated, and a receiver no longer gives up a pull merely because its source has left the list. We changed both at once.
- *A small run would show the gain.* With 48 MB a worker, uniform keys took 2.3 to 2.5 times the limit on a busy machine, and far more crossed than
  the arithmetic says. We infer that the small table's blocks, at a few kB, hardly compress. We did not separate that from the machine's load.

## Limits

- Following the holders with uniform keys and four racks makes the result 45% larger, for good. Twins over all splits would not, but by the arithmetic they would just miss the bar.
- Once a join has found the uplinks scarce, it goes on believing so. It pauses twins only while processors or disks set the pace and the uplinks have room.
  A fault can mislead it: some of the simulator's seeds with unlimited uplinks use twins. Projections of 20 workers in two and in four racks on a flat network did not, in six scenarios of slow links and faults.
  Letting the verdict expire after a few seconds changed no projection of `oversubscribed`, but was not run for real, and so was not kept.
- The disks do about twice the work. Hard disks together with scarce uplinks were not measured. With way 1 alone, a sender also reads ahead rows that the other holder ends up serving.
- With input in an object store there is no second holder to pull from, so only twins over all splits are used. With the result there, nothing is.
- Workers with different `--memory` cannot be twins, since that decides where row groups end.

## The three measures in use

As of release 0.2.

| Measure | What it saves | What it costs | When it is used |
|---|---|---|---|
| Every holder of an input file scans it, and tasks pull from the holder in their own rack. | The rows that the receiver's rack holds: half with four racks, and a fifth with ten. | Twice the scanning, and twice the scratch. | The input is not in an object store, and `--scratch` has room for twice the bytes of all the files that the worker holds. |
| A task is joined twice, by two workers in different racks. Both write the same file, so neither has to send it. | The second copy, less the rows that are pulled once more. | Twice the joining. | Copies go across racks, the rows are smaller than the result, and the two workers have the same `--memory` and `--threads`. |
| Those two tasks take only files that both of their racks hold. | All of the big table's rows. | The small table's rows are repeated for each pair of racks, in the traffic and in the result. | For the rows of popular keys. Also for all rows if there are few racks and the small table is small: with four racks, under a tenth of the big one. |

The last can make the result larger, by up to about half. With the nightly tables, uniform keys and four racks, it grew by 45%.

The two files of a task that was joined twice are compared by their checksums. If they differ, or if one worker is lost or slow, the other's file is copied
as usual. So the result has two identical copies in two racks either way. The summary reports the copies that were saved as `joined again in another rack`,
which is `recomputed_bytes` with `--json`.

At 64 TB in ten racks, the join projects to 1 h 39 min in place of 2 h 20 min with Zipf keys, and to 1 h 52 min in place of 2 h 31 min with uniform ones.
