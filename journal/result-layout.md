# Cutting a result by groups

A task used to span all splits, so each day was in every file. [Refresh](refresh.md) needs expiry to drop whole files, and `--partition-by day` cut a task of 4 MB into 60 pieces
that had to be downloaded, merged and uploaded again. Both now use one mechanism: the plan sorts the big table's splits into groups, and the ledger refuses a cover that crosses the edge of one.

## What a cut costs

A *group* is some files of the big table, usually one partition. I joined groups of [the month](the-month.md) at 1 GB, on night 0, each with all parcels: every tenth day, three groups of five days, and the whole. Each is one run.

| Days in a group | 1 | 5 | 60 |
|---|--:|--:|--:|
| Result, bytes a row | 43.0 | 36.5 | 33.0 |
| Over the uncut result | 1.30 | 1.10 | 1 |
| Of those bytes, the small side's columns | 8.9 | 4.6 | 2.7 |
| The key, with its Bloom filter | 2.6 | 1.4 | 0.7 |
| Parcels that all groups need, over the table | 3.27 | 1.62 | 0.94 |
| Pages of 256 rows that have one of a random thousandth of the keys | 6% | 3% | 2% |
| Pages of 1,024 | 20% | 11% | 6% |
| Pages of 2,048 | 34% | 19% | 12% |
| Pages of 8,192 | 71% | 51% | 38% |
| Pages of 32,768 | 74% | 83% | 76% |

Short row groups cap the pages of the last line. Pages of 1,024 rows would cost [another 5 to 10%](result-indexes.md#what-it-costs), and a real night touches twice the share above, so pages stay long.
With five days in a group, every expiry would join the other four again. So **a group is one partition value**, and only a refresh or a partitioned result is cut. It pays the 1.30, as any table partitioned by day does.

## How to cut

The hard part is the small table, which every group needs. These figures are arithmetic, for 60 groups at the standard size, where the small table is 320 MB.

| Option | Files | The small table | Verdict |
|---|---|---|---|
| A task spans all groups, as today | a 60th of a task: 70 kB, or 40 MB if tasks are 2.5 GB | sent once | right only for very large tasks |
| A task is one group, and pulls its partitions of the small table | a task | sent 60 times, which is 3.75 times the input | no |
| The same, through a Bloom filter of the task's keys | a task | sent 3.3 times. Each filter goes to every sender: 0.7 GB with 20 workers, and 20 times as much for each key with 400. | right only for few keys |
| A worker keeps a slice of the small table, and joins group after group with it | a task | sent once, and again when work moves | right while work stays |
| **Both of the last two, chosen for each task by its cost** | a task | sent about once | **built** |

## What was built

1. **One segment, one group.** A segment is still one file, so copies, repairs and manifests did not change, and its group follows from its cover. Merges in a store stay inside a group.
2. **Ranges.** The partitions are divided into as many ranges as workers, or a multiple if tasks or slices would be too large. There are fewer if the small table is cheap to repeat.
   A worker keeps one range's *slice*. Workers begin at different groups, since a group lies on few senders.
3. **Sifted slices.** A worker with too little to do in a range pulls its big rows first, and the small table through a filter of their distinct keys. A night of refresh needs no mode of its own: it is the case in which this is cheaper everywhere.
4. **Tiny groups** are one task each. A batch of them goes to one worker and shares one filter, so senders pass over the small table once for each batch and not for each group.
   A filter of up to 32 KiB gets up to 20 bits a key: at 10, each pass would bring a hundredth of the table by mistake.
5. **Indexed blocks.** A kept slice is rewritten once, with a column of key hashes and fixed-width columns, so a join reads only its hits. Each block stores its rows' checksum, so reconciling did not change.
   The price is that the ledger's sums do not cover the gathering itself. A checksum of the block's bytes does cover the disk.
6. **Local hot sets** are one for each group and owner. One below an eighth of a task joins its neighbour, and a group with only such sets has none.
7. **Lone rows** are the cover that has only the unmatched slot. It pulls the small table again, and the big table's keys.
8. **Runs** of different groups are spilled apart, and a pull of a whole range does not read ahead.

## Measured

`testbed scenario days-partitioned` ran at a quarter of the standard size: 1.27 GB on 20 workers with 25 Mbit/s and 32 MiB each, through the realistic store. DuckDB checked both results.
Each is one run, with a load of over 100 on 32 cores, so trust the bytes more than the times. Item 8 above was not yet built.

| | Unpartitioned | By day | Ratio |
|---|--:|--:|--:|
| Until the last segment was uploaded, s | 49.2 | 58.9 | 1.20 |
| Shuffled, MiB | 565 | 699 | 1.24 |
| Uploaded by the join, MB | 1,100 | 1,379 | 1.25 |
| Files that the join wrote | 1,469 | about 1,830 | 1.25 |
| Until the commit, s | 60.2 | 121.0 | 2.01 |
| Disk reads over the input | 3.7 | 18.5 | 5.0 |

The run showed two faults, and with those fixed the ratio is [1.15 at the standard size](round-trips-to-a-store.md#at-the-standard-size).

- **The files were merged anyway.** The busy processors counted as the bottleneck, so merging was assumed to be free, and took 62 s. A cut result now takes the join's pace for the merge's, whatever set it.
- **Reads.** By arithmetic about 6 of the 18.5 are slices that did not fit in memory. I put most of the rest down to runs that mixed groups, and added item 8.

Slow links have not been measured. A try at a load of 400 took most links for slow, moved 9,841 pieces of work, shuffled 1,305 MiB and read 21 times the input. It did leave its files unmerged.
Another run at that load failed before its commit, because one uploaded object did not have the bytes that its task had written. The cause is not known.

## What the design had wrong

- **Bands.** It let a task span several groups and write a file for each. That would have changed every part that knows a segment as one file, to gain only what a shared filter gains. They were not built.
  They would still help at full size, where a slice of 10 GB does not fit in memory, and is read from scratch once for each group.
- **Moving work with its slice.** It had a slow worker's range move in large steps, each paying for the slice. Sifting lets it move task by task.
- **Too many rows.** A task that would yield too many rows had each of its partitions tried alone. That would repeat in every group, so in a group the task is quartered instead.
- **Sizes.** The scheduler assumed that every split ships the same share of its rows. On a night that is all of one group and a 250th of the others, so sizes are kept for each group.
- My first version never assigned the hot partitions of a group without local hot sets, and stood at 99%. 600 simulated seeds passed, and the first test with real rows found it.

## Not done

- An input whose files do not follow the result's partitioning is still written twice. At the standard size, writing its pieces as files would give 77,000 of 70 kB, so one of the two costs must be paid.
  Pieces of 2 to 32 MiB could be published as they are. That changes the tasks of a merge that is already logged, so the threshold would have to be stored.
- Groups come from partition values that have the column's name. So `day(scanned_at)`, Iceberg's partitions and a table's own partitioning without the flag are not followed. Files' statistics could prove all three.
- A slice is indexed on one thread. The projection to full size does not model slices.
