# Refresh: stages, the record, and the checks

[The first part](refresh.md) has the words, the algebra and the estimates. This is what was built around them. [Tables on the cluster](refreshed-tables.md) have their own entry.

## Stages, and one commit

A refresh needs up to eight joins and one commit, and each join needs the recovery and the handling of slow links that a single one has.

| Option | Verdict |
|---|---|
| One job id that runs one plan after another | A worker's late `Scanned` from the last plan would count for the next. Every message would need a stage's number. |
| The last join is the job's own, and earlier ones are children | It saves adopting that join's files. But its plan is known only after the tally, and must change again if a check fails, when workers already have runs under the job's id. |
| **Every join is a child with a fresh id** | Chosen. Any stage can be thrown away, and neither the ledger nor the scheduler knows of parents. |

A stage is a running job in the catalog that shares its parent's request. When its ledger is complete, its files become a version with no name, which the parent pins.
A stage that fails only tells its parent. If the stage read the old result, the parent starts over in full, since otherwise a damaged index would fail every later night too.

A stage often reads part of a table: the index, or the result's files of some groups. Teaching splits to point into other lists would have touched the whole scheduler.
So `StartStage` brings *views*, which are ordinary `Table`s of other versions' files. They are kept apart from versions, so that no repair or deletion follows them, but they do learn of new holders.

The leader keeps nothing of a refresh in memory. `refresh::next` is called when a stage ends, in the same turn, so no stage waits for a tick. On three workers a small night of three stages took 44 ms.
On 20 busy ones, 2 to 20 ms passed between one stage's end and the next one's start, and 18 to 40 ms from the last end to the commit.

**The course is logged, not worked out again.** It depends on which holders are up. I first meant to compare the tables once more after the tally. A file that was out of reach at first and back by then would have had its keys left out, and lone rows wrong.
So the tally only amends the logged course.

## What a result remembers

`model/refresh.rs` has the record. It lists each group's input files by a 64-bit identity, and its result files with their vectors and the sum of their live rows' classes.

| File | Its identity, besides its size, partition values and deletes |
|---|---|
| attached or loaded | the checksum of its bytes, which scans verify. Its name does not matter. |
| in S3, Azure or Google's store, or in a Delta or Iceberg table | its URL and any ETag |
| in a plain folder of HDFS or `--shared` | none. A big table there is joined in full, and a small one is tallied every night. |

The design gave each group a partition value. That made a flat folder one group, so that any expiry was a full join. A group now has no value: a new file joins the group of a surviving file of its partition, and a file with no partition starts its own.

## Lone rows come from the input

The design took the keys for lone rows from the result, after the night's join. They now come from the big table, in an ordinary join that emits only lone rows and runs beside the main one.
That reads the big table's keys a second time, which the estimates put at 7 s of CPU against 3.5 s. It needs no join against result files, and no hidden copy of the keys.

The price is one case. A semi or anti join with the small table on the left has no big rows in its result, so nothing says which keys a lost file had, and it is joined in full.
Hidden classes for each group would mend that, at an estimated 70 to 100 MB at the standard size, which is far over the bar on size for such a result. It was not built.

## Compaction

A group's waste is its bytes, less its live rows at the bytes a row of the largest batch that one night wrote to it. That counts struck rows and small files alike. Groups are joined again until the waste, the index and tonight's expected strikes come to 0.21 of the rest.

My first measure took the bytes a row from the group's largest files. Those hold the popular keys, whose rows take far fewer bytes. So a fresh result looked wasteful, and night 1 of the month joined a third of the table again. No small test showed it.

Compaction never turns a night into a full one, and stops at about a third of the table. A table of a few kB a group can therefore stay over the limit, since one footer is most of a group.

## What is checked before the commit

Each stage's ledger checks what it always does. `refresh/assembly.rs` then checks what lies between stages and between nights, and a failure starts a full join in the same job.

1. The tally took in the sum that the record has for the index.
2. Every scan of a strike and of its join reports the same set.
3. In each group, the rows kept and struck add up to the record's, by count and by the sum of their classes. Each vector has grown by exactly the rows struck.
4. The new files have the rows that the join counted.

Check 2 at first accepted scans that all reported *no* set. Workers that did not yet load sets then struck nothing and took everything, and the doubled result passed. DuckDB caught it, and the check now demands a set.

The design also had the assembly check that every file is in one group and was read. The plan is made from the same list, so that check could not fail, and it was left out.

## A night, measured

This is `testbed month` at a quarter of the standard size: 20 workers with 64 MB each, on links of 25 Mbit/s. Other work kept the machine's load between 50 and 250 on 32 cores, so the times show little.
The full join is the same build's, and took 30 to 59 s, 1,740 to 2,130 MB and 124 to 161 s of CPU. Each cell lists the runs, by their means over the first one to three nights.

| Build | First night, MB | A night, s | MB | CPU s |
|---|--:|--:|--:|--:|
| Each group pulls the whole small table | 8,037 | stopped after 180 | | |
| Groups share [slices](result-layout.md) of it | 2,260; 2,294; 2,260 | 6.9; 6.9; 8.8 | 168; 168; 153 | 32; 28; 26 |
| Sets are fetched eight files at a time, and the join has 320 partitions in place of 2,560 | 2,343; 2,272 | 12.1; 6.3 | 145; 158 | 26; 26 |

The last two changes were not measured apart, and came with a quicker hash of classes. Their gain is no larger than the spread between runs. I had blamed the time on fetching 60 files one by one, and the runs do not show that.

**So a night misses its bars here.** It has 0.08 to 0.09 of a full join's bytes, against 0.08, and about 0.2 of its CPU and at best 0.18 of its time, against 0.10. Fixed costs weigh four times as much at this size as at the standard one.
In one night of 7 s, the tally took 1.6 s, and then the strike 4.2 s beside the join's 5.2 s. Its CPU has no single cause: half is on the compute threads, where decompressing leads with 9% of the whole, and a third on the network's.
The next suspect is the result's 1,800 files. Each is a scan of its own, which fetches its old vector in a round trip of its own. [A timeline](a-faster-night.md) later showed other causes.

## Not built

- A compacted partition of the big table is joined again, though sums of row hashes could show it unchanged.
