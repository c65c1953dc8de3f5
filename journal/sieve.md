# The sieve: skipping rows that cannot match

1,000 keys against a sorted table took 56 to 455 times DuckDB's time. Each task's Bloom filter already kept such rows off the links, but only after they had been decoded, packed and spilled.
A *sieve* is a Bloom filter of all the small side's keys, at 16 bits each, and about 1,024 ranges of the first key. A scan of the big side skips row groups by the ranges, decodes and tests the keys,
and then [decodes only the hits](refresh-rows.md#what-a-scan-costs).

## How each worker gets it

| Option | Verdict |
|---|---|
| The leader builds it, and logs it in the plan | Simplest, but 10 million keys make 20 MB, which neither the log nor a coordinator's link should carry. |
| Scans of the small side keep their hashes, and workers pull those (the first design) | Big scans would hold a worker's scan slots while they wait for a small split that must be scanned again. Passes and late workers would each need a rule. |
| **Any holder reads a split's keys when it is asked** (`worker/sieve.rs`) | Chosen. The key column is decoded twice, but the keys depend on no run. A worker that can reach no holder asks another to relay. |

The big side's scans are ordered once every small split has been scanned. A file that is corrupt, or that kills its reader, is so met by a scan, which knows how to report and isolate it.
Skipped rows are in no checksum. So each small scan sums the classes of its keys, each sieve sums those that it was given, and the ledger compares the two.

## When a join gets one

The design gave one to every small side of up to 65,536 rows. But a fact table that matches its dimension would pay for a test that drops nothing. So one rule serves all sizes (`scheduler/plan/sieve.rs`):
a *survey* reads both sides' keys in a narrow range of the hash, and under 30% of the big rows there must match. It first reads eight splits of each side, beside the samples for popular keys, and most joins stop there.
Otherwise it reads the rest of the small side, since eight splits of two sorted tables may not overlap at all. A survey that is late gives no sieve.

## Measurements

All are from a machine with a load of 20 to 130 on 32 cores, so the times are rough, and CPU seconds are high. Every checked result was DuckDB's.

30 million sorted rows in one file, joined with no cluster. Seconds, and CPU seconds, as the median of three:

| Small side | DuckDB | Before | With a sieve |
|---|--:|--:|--:|
| 1,000 neighbouring keys | 0.017, 0.07 | 1.22, 11.0 | 0.36, 0.8 |
| 1,000 scattered keys | 0.064, 1.0 | 1.25, 9.8 | 0.57, 1.9 |
| A million scattered keys | 0.12, 1.3 | 1.40, 11.3 | 0.73, 3.6 |

In the first row the join itself takes 0.06 s. Starting the process's own cluster takes 0.16 s, and taking the file's checksum 0.14 s.

The testbed's `few-matches` at a quarter of the fast size (1.5 GB, 8 workers), in CPU seconds. Each cell has two runs, which alternated with those of its row's first cell.

| Before | A sieve | And at most 8 tasks a worker, and blocks in the order of their classes | And the columnar runs |
|--:|--:|--:|--:|
| 37, 39 | 21, 21 | 16, 18 | |
| 33, 33 | | | 15, 15 |

**That is 0.46, and the bar is 0.30.** The third column also has the new Parquet writer. With the first sieve, 351 tasks wrote 50 MB, and much of the CPU was their overhead, which does not grow with the input.
zstd on the input took 3.6 s, since 2% of the rows match and so every page has a hit. Each worker also inserts every key, which took 0.7 s in all.

## A slow inbound link

I expected the scheduler's races to cover a worker that fetches its keys slowly. They did not. At 50 Mbit/s, with one of eight inbound links at a tenth:

| Rule | Time over a calm run |
|---|--:|
| No sieve | 0.99 |
| A sieve, and no rule | 2.36 |
| Move the splits of a worker that takes 1.5 times as long as the median one | 2.2 at 25 Mbit/s, 2.8 (load over 500) |
| **Take such scans back from a worker whose inbound link crawls** (`senders/key_tests.rs`) | 1.32, 1.43 |

Moving the splits was not enough. The fetch went on, and filled the link on which the requests for that worker's other splits arrive. Only ending its scans ends the fetch. The rule also serves a refresh's dirty set, where it was not timed.
On such links a sieve saves CPU and no time, since tasks' filters already save the bytes. A split whose only holder is slow still waits for that holder's sieve.

## Not done

- Pages are not skipped by the page index, so one huge sorted row group still has all its keys decoded.
- Keys that are converted or computed, or null-safe, have no ranges.
- The left side of a semi join gets no sieve if it has a predicate, since its unmatched rows must be counted.

## When the planner uses it

As of release 0.2.

If few rows of the big table match, it also skips the others. Each worker gets a Bloom filter of all the small table's keys, decodes the big table's
keys first, and then only the rows that pass. Row groups and hive-style folders are skipped by the range of the first key, if it is a column of one type in both tables.
The planner does this when the join drops the big table's unmatched rows, that table has over a million rows and four times the other's, a sample
shows that under 30% match, and the keys are small beside a worker's memory and share. A predicate is not evaluated on skipped rows, so it cannot fail on them.
