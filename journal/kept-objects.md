# Scattered rows in a store: kept objects, or the result's pages

## The problem

A thousandth of the old parcels change each night, and every page of the big table has a row of one. On the workers' disks that costs only CPU. In S3 it made a night download the whole table, and send 0.73 of a full join's bytes against a bar of 0.20.

## Taking the rows from the result

The result is grouped by key and has a page index, and it is there for a cluster that lives for one job too. So this way was preferred, if it could meet the bar.

I measured its reads on real files, without its bookkeeping. A refresh wrote night 0 of [the month](the-month.md) at 1 GB. The engine's selective scan then took the scans' columns of the changed keys, once from that result and once from the input.
The result needs only the 13,000 updated keys, and the input all 67,000 dirty ones. These are three alternating runs on a busy machine.

| Rows taken from | Rows | CPU s |
|---|--:|--:|
| the input | 114,000 | 3.5; 4.4; 3.2 |
| the result | 78,000 | 3.4; 2.9; 2.6 |

pyarrow counted the pages that hold such a row. The bytes and requests are scaled to the standard size, where the scans' columns take 3,360 MB of the result, and its key 260.

| Rows in a page | Pages with a hit | Their MB | GETs, for nine columns |
|--:|--:|--:|--:|
| 20,000 | 95% | 3,200 | few |
| 4,096 | 52% | 1,760 | up to 140,000 |
| 1,024 | 22% | 740 | up to 235,000 |
| 256 | 10% | 350 | up to 440,000 |

A cluster with no copies needs about 1,300 MB before any of these, for the small table twice, the result's keys, the index, the new day and the shuffles. The bar is about 1,500 MB.
So even pages of 256 rows miss it, and their requests would take 80 s at the 5,500 a second that S3 gives a prefix. Row groups of 1,024 rows need a ninth of the requests, but made the result 15% larger.

**It was not built into the refresh.** It saves a fifth of one scan's CPU, and at best a half or two thirds of a night's bytes. For that it needs hidden files of unmatched rows and a rule for repeated small keys.
The other way would still be needed, for results that have cast, computed or filtered the big table's columns.

## Keeping what was downloaded

| Question | Chosen | Why not the other |
|---|---|---|
| What is kept? | The byte ranges that scans fetch, with a checksum for each 8 KiB. | Whole objects would include columns that no refresh reads. Of the result, that is all but the key. |
| Who scans a split? | The worker that says in its heartbeats that it keeps it. | Hashing names to workers needs no reports. But 640 splits on 20 workers then give the busiest a third more than its share, on a first night that waits for downloads. |
| How is a file cut? | As the kept parts were. | The size of a split follows the table's, so a file near a boundary would be cut otherwise on some nights. |
| May a slow link lose its splits? | Only if their rows would take longer over it than a download and the same rows take elsewhere. Slow processors, a slow disk or an overdue scan move them too. | On an ordinary night, the worker sends a hundredth of what another would have to download. |
| When the room is full | New bytes are turned away. | A table that is read in a cycle gets no hit from replacing the oldest. |
| When does a copy go? | After four passes over its table that did not use it. | By age alone, an hourly refresh would keep 192 dumps of the small table. |
| Does it outlast a restart? | No. | That needs a stored format. A restart costs one worker's share of one download. |
| What makes it valid? | The URL, ETag and size, and the seed of the last full refresh. | Delta and Iceberg files may have no ETag. With the seed, a copy is trusted only as far as the record already trusts that name. |

Shared folders and HDFS are not kept, since a time and a size are all that tell their files' versions apart. Plain joins neither fill the copies nor read them.

**A cluster for one job, or no cluster, gains nothing from this**, and still downloads the big table. [The month's entry](the-month.md) has the figures for one that lasts.

## What a review found

- **A damaged object was kept.** The checksums guard only the worker's disk. A Delta table's file that was bad in the store for one night went on failing refreshes after it was restored, since it has no ETag and each try renewed the copy.
  A scan that fails on an object's content now drops what is kept of it, and its worker keeps none of it for an hour, since other splits of it may still be downloading. Damage that still decodes stayed until the next full refresh, before files had [stamps](stamps.md).
- **No link was slow enough to lose a kept split**, even one whose rows are all sent. In a script, a keeper at a twentieth of the rate served all 20 files. The table above has the rule that replaced this. It was not timed on a cluster.
