# Where a full join's CPU goes

[The columnar path](columnar-path.md) left a join at the `fast` size at 0.58 of d6c88c6's CPU, and the bar is 0.35. This entry makes a budget, and takes what could be had from it.

## The start, on a quiet machine

Commit 9a3e1b74 at the `fast` size, two runs each, with results unchecked. The threads' seconds are from the second run, under `perf`.

| Data | Seconds | CPU seconds | Compute | Network | Merge | Disk, input, checks | Of all: kernel | copies and zeroing | `malloc` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Zipf | 8.4, 8.7 | 213, 221 | 146 | 32 | 26 | 15 | 40 | 31 | 6 |
| uniform | 8.7, 8.2 | 218, 211 | 136 | 36 | 22 | 14 | 42 | 31 | 5 |
| TPC-H | 16.6, 16.2 | 407, 413 | 274 | 65 | 47 | 23 | 68 | 54 | 9 |

## The budget

Functions were profiled on three workers of two threads, with 1 GB of Zipf data and 320MiB each, on a machine with a load of 60 to 160 on 32 cores. One build's CPU time varied by a fifth there,
and fresh pages were at times ten times as dear as at others. So each change's gain is read from the functions that it touched, in ns for each of 25 million input rows, from one profile before and one after.
zstd's decoder, which did not change, took 8 to 20% less in the later profiles, so that much of each gain may be noise.

| Part | Before | After | What changed |
|---|--:|--:|---|
| zstd on the input | 100 | | nothing; it is the library's |
| Reading and writing files, in the kernel | 110 | | nothing |
| Compressing the result | 85 | | nothing |
| Sockets and TLS | 70 | 63 | a dialer reads 68 KiB at once, and not 32 |
| Gathering and encoding the result | 65 | | nothing, apart from Bloom filters |
| Checksums of bytes | 35 | | nothing |
| `malloc`, and waiting for its locks | 65 | 20 | [recent buffers](#recent-buffers) |
| Packing and unpacking fields | 46 | 24 | [records](#records) |
| Choosing frames, and staging | 41 | 24 | vectors in loops that had none, and no copy of decimals or lengths |
| Row checksums | 29 | 20 | strings are hashed in a scalar loop of their own |
| Copies on merge threads | 20 | 8 | [the kernel reads ahead](#spilled-runs) |
| Copies on network threads | 16 | 7 | pieces bypass serde, and a worker's own blocks stay where they were made |

**The profile is flat.** The rows that did not change come to about 400 ns, where 0.35 of d6c88c6 is about 650 on this machine. No function of ours is over 2% of the total.

### Records

A scan added each of a row's dozen fields to its piece separately, and each addition read and wrote two words at a random place. The fields that every row has now form a *record* of whole bytes.
Records are built 512 rows at a time with vector instructions, and each is copied to its piece once. A reader takes all columns of 2,048 rows before the next rows, so that the records stay in the cache.
Padding costs half a byte a row, and shuffled bytes did not change measurably (324 to 332 MB against 329).

A column of numbers with a few nulls used to take the slow way, through lanes for only some rows. If at most an eighth of its rows are null or special, every record now has a field for it.
The testbed's tables have no such column, so that was not timed.

Staging rows already narrowed, which the earlier entry proposed, was not built. After the changes above, staging and surveying together are 24 ns, so it could gain at most 3%.

### Recent buffers

Loops free a buffer of 2 to 256 KiB and ask for the same again. glibc's cache for each thread ends at 1 KiB, and our own list of pages gave the best fit, which is seldom in the processor's cache.
Each thread now keeps its last 32 (`cli/allocator/recent.rs`). Sizes must match exactly: classes of sizes would add 6% to every buffer, which the bound on memory has no room for. The memory is a share of the budget, and there is none below 32MiB.

### Spilled runs

The read-ahead cache copied every byte twice, in pages of 512 bytes. It exists for pulls that want a few kB of each of many runs. With 3 MiB of its memory for each run, a read of 32 KiB or more now goes straight to the file,
and the kernel is asked for the whole MiB around it. System calls rose from 5.3 to 8.4 reads for each MB. A cold hard disk was not timed. In the same case the last runs stay in memory, which took TPC-H's spills from 1,431 to 1,191 MB.

## The outcome

**Every bar on CPU is still missed.** Commit 9f8abe23 alternated with d6c88c6 on a quiet machine. Each cell lists every run.

| Size and data | Seconds | d6c88c6 | CPU seconds | d6c88c6 | DuckDB's CPU | Result's size, over d6c88c6's | Disk bytes for each of the input |
|---|--:|--:|--:|--:|--:|--:|--:|
| fast, Zipf | 7.5, 7.2, 7.7 | 13.0, 13.4, 13.0 | 191, 181, 197 | 333, 351, 337 | 978 | 0.97 | 6.4, 6.7, 6.3 |
| fast, TPC-H | 16.2, 15.7, 15.2 | 24.4, 24.2 | 407, 399, 388 | 663, 653 | 1,192 | 1.01 | 12.1 |
| fast, uniform | 7.7 | 12.4 | 198 | 333 | 570 | 0.97 | 6.2 |
| fast, few matches | 3.1 | 5.9 | 61 | 145 | 51 | 0.94 | 1.4 |
| standard, Zipf | 27.7 | 28.4 | 344 | 431 | 449 | 0.97 | 8.2 |

d6c88c6's first run of TPC-H was lost, because the process that makes DuckDB's reference was killed, probably for lack of memory. DuckDB's figure is from making that reference, once.

Beside the first table, which is from another such machine, all the changes together gained 12% on Zipf, 8% on uniform keys and 3% on TPC-H. I had expected 19%, and the busy machine showed about 14%.
At this size a row costs about 1,270 ns, against 700 to 900 in the small cluster and an estimated floor of 290. So the small cluster is a poor model. Probably 24 threads wait for the same memory, and share cores in pairs.
**The next step is a profile by function at the full size.** The one above lost our symbols, because the testbed runs a copy of the binary and deletes it before `perf` reads them.

On Zipf the scan takes 3.5 s against d6c88c6's 4.1, the joins after it 3.8 against 8.6, and the commit 0.36. So the scan is now nearly half of the time, and has gained least.

## What failed

- **Thin LTO**, on the quiet machine: 213 and 220 CPU seconds on Zipf, 216 and 207 on uniform keys, and 431 and 441 on TPC-H. `rows` is already one codegen unit.
- **Our own loop for xxh3**, with vectors chosen at run time. I expected SSE2 to be the limit. But the library hashes 27 GB/s in the cache and about 13 in a join, so half of its time is memory. Mine reached 22 to 28.
- **Huge pages**, a second time: 20.2 and 22.1 CPU seconds against 20.8 and 22.2. A worker's page faults are little more than one touch of its peak memory.

## What is left

- The join could unpack one column at a time straight into the writer, so that a partition never makes the round trip through memory. I estimate 2 to 3%.
- Tasks that are opened during the scan spill their blocks, which is a fifth of all spills. On a fast link that may not pay.
- TPC-H spends 12% on zstd for the result's text, and no cheaper setting keeps the size.
- At 16MiB, workers still move 11.6 bytes for each of the input (7.8 read, 3.8 written), where the bar is 6.5. Spills are 2.2 of those, against 1.1 with more memory.
- `hot-both` on three workers of 20 MB is 1.03, 1.04 and 1.01 times the size that the packed rows' writer gave, at 16, 64 and 320MiB. The earlier 1.09 did not recur there, and nothing was changed for it.

## A profile at the fast size

One run of 7e5cb147, 199 CPU seconds, in percent of the workers' samples. By thread: compute 66, network 14, merges 10, input 4, disk, syncs and checks 6. The kernel has 22 of all that.
By function: `vectorized::run` 12.7, which hides every loop that is inlined into it; `memmove` and `memset` 11.2; zstd's decoding 5.8 and encoding over 5; xxh3 3.5; AES-GCM 2.6; `Page::gather` 2.5; hashing keys 1.9.
No single function explains the gap to the bar.
