# The passes of a scan, and the floor of the full join

Figures are local, from a machine with a load of 50 to 140 on 32 cores and no counters of instructions. Profiles are of 2 GB of Zipf keys, which is 50 million rows.
One build varied by a fifth from run to run, so small gains were timed with both builds at once on the same six cores. Joins of a few seconds still vary by a tenth that way.

## Where a row's time goes

One profile of 28c7fe00, with the memory and the threads of `fast`, in ns a row. Functions were grouped by hand, and the floors are estimates.

| Part | Took | Floor | What holds it there |
|---|--:|--:|---|
| zstd on the input | 142 | 142 | the library, at about six matches a row |
| The kernel: input, spills, sockets, two files and their reading back | 150 | 110 | each of those bytes is promised or must move |
| Compressing the result | 110 | 85 | the bar on its size, and [not owning a codec](receiver-cpu.md) |
| Copying, clearing and allocating | 125 | 50 | over 40 callers, of which none has 10 |
| Checksums of bytes, and AES | 40 | 30 | |
| Hashes of keys and rows | 45 | 35 | the key is hashed four times, by two machines |
| Decoding, staging and packing | 130 | 60 | |
| Unpacking, probing, gathering and encoding | 170 | 100 | |
| Merges, TLS, the runtime and coordinators | 140 | 70 | |
| All | 1,050 | 680 | |

So **the bar of 0.65 of c19fc0fc at `fast` would need nearly every part at its floor,** and is missed. The scan never passed through Arrow, and dictionary codes already survive from page to page, so there was no such detour to remove.

**Columnar cells would still gain only about 20 ns.** The prototype's 160 ns against our 536 is not a matter of layout. From decoding to encoding we now take about 440, with copies. By estimate, it saves what it does without: row hashes (35),
frames of bits, for which it sends 2.5 times the bytes (about 70), a bound on memory, which makes us stage rows and divide partitions (about 80), and trials of encodings, statistics, indexes and joins of many to many (about 70).

## Each page is decompressed once

With 9 MB for a scan, no page of a DuckDB row group fits its column's share, so each was decompressed from its start three times, to different depths. Every such stream also mapped a fresh window.

| Option | |
|---|---|
| Fewer scans, with more memory | Threads would idle. |
| Keep pages in memory in a denser form | It depends on the data, and is another format. |
| Decode a row group one column at a time, straight into its run | Records are rows, so it is a redesign that helps only small workers. |
| **Park the rest of the page on scratch, and read it back in parts** | Chosen, if scratch has room that no run can miss. A part that is damaged or lost is decompressed again. |

Before, zstd's decoder took 14.2 s at the real shape's memory and 7.1 at that of `fast`, and its windows 2.8 s in page faults. Now it takes the same at both, and parking about 2.3 s in the kernel.
The cost is that workers write 5.1 bytes for each of the input in place of 3.5, and read 7.4 in place of 7.9. The same few MB are rewritten, so a real disk should see little of that, but none was measured.
Those figures are from parking whole pages. The first third now stays in memory, which was not timed.

Narrow staging made the runs of `real-shape` nearly twice as long, so they had 1.67 rows of a partition where the full size has 1.18, and the test of that model failed. Its input grew by 15% to stay within the same limits.

Together with [light blocks](light-blocks-when-busy.md) and the rest of this entry, that join fell from 80 to 90 CPU seconds to 61 to 65.

## Smaller changes

| Change | Gain |
|---|---|
| Narrow staging, from [the work that was set aside](work-set-aside.md); strings copied with their length prefixes; no levels decoded in a run of values; no branch for each row in pooling; dictionaries translated at once; pieces of the input checksummed only when needed | together 0.95 of a whole join's CPU, side by side. On another processor, `fast` stayed at 0.87 of c19fc0fc. |
| Nested columns decode up to 256 values at once, and not one | lists and structs: 0.72, and 0.69 at 16MiB |
| A wide scan gets 256 KiB for each column, and not 64. Spilled pieces have 240 bytes, since at 241 xxh3 derives a secret for each | 350 columns: from 0.89 to 0.64, and at 16MiB from 0.95 to 0.90 |
| A lone coordinator and a new worker look for each other sooner | they had slept for 0.09 s of every command with no cluster |

Against 28c7fe00, with 1GiB and with 16MiB: an integer key 1.01 and 0.96, and few matches 1.03 and 0.99 (medians of four); a key of three columns 0.94 and 1.00, long text 0.97 and 1.03, and 1 MB 1.04 (single pairs).

## What failed

- **Decompressing straight from the file's chunks,** as a stream into a stable buffer, saved one copy and made zstd 15% slower. In one call it puts each block's literals just ahead of its output, which probably brings that memory into the cache.
- **Rounds of equal tasks on a lone worker,** so that most files would be too large to need merging. At 3 GB they come to about 33 MB, which is just the limit, and no gain could be shown. Taken out again.
- **Copying strings with their gaps everywhere.** Arrow's offsets need them end to end, and a held dictionary would have outgrown its reservation.

## What is left

- With no cluster, files under 32 MiB are still merged, at 7% of the CPU. Tasks would have to share files, or smaller files be allowed.
- Spills still have one writer. A second would halve the size of spilled runs.
- The writer parses nested rows one entry at a time, which is a fifth of such a join.

## Whole joins on a quiet machine

Commit e5e467e2 has the narrow staging and the pages that are decompressed once. It lacks the vector coder and the packed copies. Three alternating runs on 32 cores of AMD EPYC, every result checked; a pair is the median and the worst.

| Join | c19fc0fc | e5e467e2 | Ratio |
|---|--:|--:|--:|
| `fast`, seconds | 8.14 / 8.26 | 7.15 / 7.63 | 0.88 |
| `fast`, CPU seconds | 205 / 207 | 179 / 189 | 0.87 |
| `standard`, seconds | 28.2 / 29.0 | 26.9 / 27.0 | 0.95 |
| `standard`, CPU seconds | 362 / 402 | 300 / 304 | 0.83 |
| `standard`, link GB | 6.11 | 5.93 | 0.97 |
| No cluster, over DuckDB's time | 1.21 / 1.23 | 0.56 / 0.58 | |

At `fast` those are the very ratios that 865b6a1b had on another such machine, so these changes show no gain there. Results are 1.1% larger than c19fc0fc's.
