# The layout of a result, a design

**None of this is built.** Three changes meet in the result's writer: [refresh](refresh.md) needs expiry to drop whole files, object storage needs a result partitioned by day to be written once,
and a columnar data path needs to hand over codes and runs. Today a task spans all splits, so each day is in every file, and `--partition-by day` cuts a task of 4 MB into 60 pieces that must be merged.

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
| **A worker keeps a slice of the small table, and joins group after group with it** | a task | sent once, and again when work moves | **chosen** |

So a task's cover is a range of partitions, times a *band* of consecutive groups, times all small splits. It writes one file for each group, one after another. The first option is the case of a single band.

1. **Plan.** Sort the big table's splits by group, and log the groups' spans. A group is a file's partition value, or its value of the layout's partitioning if statistics prove that it has only one.
   If some file has several, the result is not cut, and `LayoutWriter` divides it as today.
2. **Bands.** A band has as many groups as leave each file at `SMALL_FILE_BYTES`, and at least one. Ranges are as wide as makes a task its usual size. At the standard size that is 20 ranges and 60 bands.
   A file is then as large as an unpartitioned result's, and is merged by the same rule.
3. **Tiny groups.** Groups far smaller than a task share a band whose range is all partitions, so each gives one file. A night of refresh is mostly this case.
4. **Assign.** A worker that has a range's *slice* of the small table is offered that range's next band. This is only a preference, like a local hot set. Any other worker pulls the slice, through a filter
   if the filters for all senders are smaller than the slice. Whatever is left of a slow worker's range moves in large steps, since each taker pays for the slice: 16 MB, or four tasks.
5. **Join.** Build on the group's rows, and probe with the slice's column of key hashes, decoding only the hits. Decoding the slice 60 times would cost 3.75 times the input. **So the columnar format must allow gathering single rows.**
6. **Local hot sets** become one span for each group and owner, and give one file each. Rack groups and the order of objects by size apply inside a group.
7. **Lone rows** of the small side belong to the cover that has only the big side's unmatched slot. It pulls the big table's keys, as `Extent::splits_keyed` says, and its files are in no group.
   A join with no lone rows gives the slot to the last band.

The ledger already takes any box, so tiling and recovery do not change. It gains one rule: a cover begins and ends at the edges of groups, or lies inside one, and a segment's files name exactly the groups in it that have rows.
Reconciling needs no change, since it already adds up the small side for each position on the big side's axis. A task must report the checksum of the whole slice, kept or pulled, without decoding it again.

**The risk is late binding.** With one range for each worker, a slow link's work can move only with its slice. Try `slow-both` and `late` in the simulator first. If they miss, use more ranges, at the price of smaller files.

## The writer's interface

The writer needed no new interface: it finds runs and codes in what it is given. See [Writing the result a column at a time](writing-by-columns.md).

## The types that change

| Type | Change | Stored |
|---|---|---|
| `Plan` | `groups`: the big side, and a span of splits and a partition value for each. Empty means uncut. | yes, with a default |
| `LocalHotPartitions::owners` | several spans for one worker, which its shape already allows | yes |
| `Segment` | for a band, each file's group, range of bytes and `FileStats` | yes, with a default |
| `TableFile`, `DataFile` | the group. `DataFile` has no named fields on disk, so it must follow the list. | yes |
| `Unassigned` | an area for each band, as for each local hot set | no |
| `Task`, the pull, `block::Subject` | a block has one group. Runs already name each cell's split. | no |
| `worker/spool.rs` | a slice outlives its task, as a cache that counts against scratch | no |
| `ResultWriter` | `begin_file(group)`. `LayoutWriter`'s buffer remains only for uncut partitioned results. | no |

## The order of work

1. The data path builds `Vector` behind today's `append`, so that the others can start from either.
2. Object storage builds `Plan::groups`, bands and the ledger's rule, with one group in a band and filters. That is right, and enough for refresh to be tested.
3. Kept slices and gathering come last, once the columnar format exists. Only they meet the bars on the first night's traffic and CPU.
