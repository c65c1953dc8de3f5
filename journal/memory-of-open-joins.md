# Wide joins, long texts and long lists within the bound on memory

Three known issues took a worker of 16 MiB past its bound of 80. [Leaving out code](private-memory.md) made the test of wide joins pass, but each issue still broke the bound on private memory with a harder input.
All figures are the higher peak of two workers of 16 MiB, in MiB, from one run of a build for tests. The machine was busy, so no time was compared.

## Wide joins

The cause was unknown. A temporary allocator sampled a stack for each 64 KiB, and wrote the live ones at each new peak. With twelve joins of 1,700 columns into Iceberg, 77 MiB were live:

| What | MiB |
|---|--:|
| Buffers of one scan, whose file had three rows | 27 |
| The resolved columns of four open joins, and of their layouts | 24 |
| The same layouts again, for the joins whose files were being merged | 13 |

The first was a surprise. A read from a store is widened to whole pieces for their checksums, and each column kept the widened buffer, 16 KiB for a few dozen bytes. It is now shrunk.
That waste had also made a file of 3,000 columns be refused.

The others grow with the number of joins. They cannot be spilled, so the joins must take turns. **The leader decides that** (`leader/jobs/heavy.rs`), where joins already queue. A worker that made a join wait would have needed
no new rule in the leader, but two workers could then each open a different join and wait for ever. A sum of the joins' sizes would pack better than the two classes, heavy and light, but a large join could starve behind small ones.
The leader estimates a join from the length of its stored schemas, since it may ask at every event. Long column metadata inflates that estimate, which only makes a join wait.
A worker takes the same estimate out of the memory for its runs.

| Joins at once | Before | After both changes |
|---|--:|--:|
| 3 of 1,000 columns, into Delta | 63 | 31 |
| 30 of them | 75 | 36 |
| 12 of 1,700, into Iceberg | 83 | 38 |
| 30 of 1,700, into Delta | 84 | 40 |
| 30 of 3,500 | 89, and refused | 49 |
| 4 of 1,700 columns and 3,000 rows | 68 | 39 |

## Long texts

`lower` made a string and then copied it into its result. It now writes into the result. What an expression builds was also outside every limit that depends on memory, and took no turn.
A row that may not fit in its batch's memory now gets a closer estimate (`TextNeed`), takes the lock for oversized rows, and is refused above four times the row limit.

The first idea was to use the existing estimate. It counts each operand as the whole row, and adds up peaks that never coincide, so it would have refused `lower(lower(lower(lower(v))))`, which fits.
It also misses that `Ⱥ` is half as long again in lower case.

| On texts of 8.7 MB | Before | After |
|---|--:|--:|
| `lower(v \|\| v)` as a filter | 86 | 65 |
| The same on `Ⱥ` | 95 | 34, and refused with 395MiB |
| `lower(v \|\| v)` as a key | 79, and refused with no amount | 64, and refused with 794MiB |
| Four nested `lower` | 57 | 49 |

The tests run each refused join again with the advised memory. The advice is far more than the join uses, since only a 96th of `--memory` goes to the row limit. It is for the row that was met, and a longer row later on can ask for more.

## Long lists

- **Splits.** A worker's records of a join's splits are taken out of the memory for its runs, and have a limit (`worker/dispatch/split_limit.rs`). Spilling them would have been the better fix, but belongs in the data path.
  At first a worker refused only once it had scanned its limit, which with 480,000 files had not happened after 20 minutes. The leader now tells it the least that the busiest worker must scan, so most such joins are refused at once. That one now is, in 2 s, with 82MiB.
  One whose files lie unevenly can still be refused late. The advice allows for one worker scanning every split.
  A new leader is told of only as many scans as fit in the limit, and has the others done again.
- **HDFS.** Its object store lists a level only as a whole, so a level now comes from the client beneath it, in pages. That showed a worse case: to see whether a folder has an empty `_delta_log`, every plain folder in HDFS or
  in a shared folder was listed whole. That is now one look-up.
- **Iceberg.** `--replace-partitions` first reads the manifests in parts, to find those with a file to remove. It reads those again, and writes each as several. One pass would have had to rewrite long manifests that lose nothing.
- **A table's manifest.** `recover` now fetches it in pieces of 1 MiB. Refusing a long one would have cost the recovery a table.

## Storing a manifest

A worker received a manifest in one compressed message, and held it twice while that was decoded. An imitation of a result's manifest compressed to 31 bytes a file, so by arithmetic 700,000 files broke the bound.

The leader now sends 2 MiB of the text at a time, and the next piece only once the worker has appended the last to a draft. Pieces sent all at once would pile up in front of a slow disk, and the price is a round trip for each.
The turns are kept in the leader's outbox, so the code that chooses keepers still sees one question with one answer. Only the last piece is answered with `Synced`. A draft ends with its session, so pieces from two leaders never mix.
The other option was to choose only keepers with enough memory. That would have left a table with fewer than three, or refused a join after all its work.

Random names of 10 kB stood in for many files. These are the peaks of one keeper that did nothing else:

| Compressed manifest | Whole | In pieces |
|---|--:|--:|
| 22 MB | 48 | 28 to 32 |
| 67 MB, with the limit for attached tables lifted | not run | 28 |

The guess was a peak below 24, and 30 looked like a leak of every piece. But it did not grow with the manifest, and pieces of 1 MiB and 512 KiB levelled off at the same 28.
That is how much the allocator may keep in freed pages at 16MiB. A table with 700,000 real files was not run.

## What is still open

The older refusals, of a row, a footer or a table's metadata, still name no amount, because they stop before they know the whole size.

The list of files that a reader may be served is bounded by its count of 32,768, and not by its bytes. With 8,400 names of 3.5 kB, `describe` took a worker from 29 to 63 MiB. Ordinary names come nowhere near that.
