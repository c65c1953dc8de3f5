# Maps and lists: a refresh whose changed keys fit in no worker

## The problem

Every worker held every dirty class. [The month](the-month.md) at 64 TB makes 4.2 billion dirty each night, which is 17 GB where 0.6 GB is allowed, so every night was a full join of 45 minutes.
With `--changed-keys-over-room 28`, which stands for that ratio, the testbed showed the same.

## The options

| Option | Verdict |
|---|---|
| Probes: keys that pass a coarse filter are shuffled to the dirty set, every night | Built earlier, and [set aside](work-set-aside.md). It stores nothing, but read all keys twice: 13.7 to 15.1 CPU seconds against 6.9 to 7.2, and 1.35 times the bytes. |
| Result files that are ranges of classes, so that a scan needs only its range | No new state. But hot files, merged pieces and every night's small files are wide, so it needs narrow shared patch files and an affinity in the scheduler. It does nothing for the big table's own files. |
| Maps of the result with positions, and the big columns taken from the result | The least CPU, in a prototype. An inner join needs its unmatched rows in hidden files, and a task can write only one file. |
| Maps that pass through the tally's own shuffle | One stage fewer. Every entry would be packed, pulled and sorted each night, at about 100 ns, and a task would have two outputs. |
| **Maps of every file that is scanned, searched where they lie** | Chosen. It is right for any layout, kind of join and kind of table, and leaves the algebra as it was. |

## The design

An entry of a map is (class, rows, the file's number). A `Map` stage is a tally with one more column, so its files are ranges of classes, and lie with the index of the same range.

1. **Map**, beside the tally: the files of the big table and of the result that have no map yet. **MapSmall** does the same for the small table, for one night.
2. **Lists.** A scan of a map loads the tally's files for its own range, and ships the entries of dirty classes. For the small table it ships the wanted classes too. They are shuffled by file.
3. **Strike and join**, as before. A scan fetches its own file's list, in one request once its worker has that file of lists' directory.

| Choice | Why |
|---|---|
| A file is mapped on the night after it came, not by the join that wrote it | The first night costs what it did, the mapping overlaps the tally, and the map is of keys that were really stored. |
| A map knows a file by its contents, and is only a cache | A refresh renames every kept file. A map that is lost, or half dead, is dropped, and its live files are mapped again. So there is no repair and no compaction of maps. |
| A map has a result's dead rows too | It then stays true however the file is struck. |
| Lists are exact | The strike and the join no longer share one set, so they must agree about every class. A Bloom filter in front keeps the test quick. |
| A long list comes in pieces, and its file is read once for each | No file is too large. The small table's file is shipped whole instead, since more partners do no harm. |
| Small sets are still sent to every worker | They cost one stage fewer and no maps. Lone rows and sieves need that code anyway. |

## What checks them

A map that lacked an entry would leave a stale row for good. So each step sums a hash of (class, number) over the rows that it stands for, and the leader compares the sums before the commit.

| This sum | Must equal |
|---|---|
| the entries that tonight's search read, of the files that are needed | the keys that were read from those files when they were mapped |
| the entries that went into lists | the rows that the strike and the join found through those lists |
| the rows that the strike kept and struck, from the stored keys, as before | the record's |

A worker also refuses a file of dirty classes that has one outside its stated range, since no sum would show that.

## The model

A throw-away Python model ran 10,000 histories of nine nights against a naive join, with 2, 5, 16 or 2^30 classes, null and repeated keys, equal files, lost maps and lists in pieces. None was wrong.
Each of these rules was then put in, on 1,000 histories.

| Refuted rule | Histories wrong |
|---|--:|
| The small table's lists lack the dirty classes / the wanted ones | 623 / 909 |
| A file counts as mapped because it was planned to be | 342 |
| The numbers of dead files are used again while their map is kept | 134 |
| Maps leave out null keys, as the list of wanted classes does | 34 |

## Measured

These are single local runs of `testbed month --size nights` on six workers and 768 MB, on a machine with a load of 80 on 32 cores. So times mean nothing. Nights 0 and 4 of the second run equalled DuckDB's rows.

| Nights 1 to 4, without the attach | Link MB | CPU s |
|---|--:|--:|
| A full join | 979 | 40 |
| Ample room | 52; 53; 55; 50 | 12.0; 11.5; 10.2; 12.7 |
| Room for a 28th of the changed keys | 152; 65; 60; 55 | 20.8; 11.0; 12.0; 13.8 |

The first of those nights makes all maps, which took 23 MB beside a result of 778.
The setting bounds whole sets and pieces of lists, but not the one file of dirty or wanted classes that a search holds, which is a worker's share. On six workers that was 13,403 classes of 50,287 dirty ones, where the longest piece had 1,817. On 400 it is a 400th.
