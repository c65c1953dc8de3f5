# The receiver's CPU: matchers, vectors and passes

## The problem

A profile of cf155d66, on three workers with the `fast` size's links, gave the receiver about 450 of a Zipf row's 1,130 ns: compressing the result 138, gathering and encoding 92, copying and clearing about 60,
unpacking 48, the hash join 39 and row hashes 27. Checksums of bytes took 70 over all threads. The plan was to unpack one column at a time straight into the writer, since a partition makes a round trip through memory at 110 bytes a row.

**That plan was not built, because the round trip is not the cost.** The receiver is bound by instructions, and most of those were spent after the gather. Removing instructions took about a quarter off the join.

## How it was measured

A throw-away program scanned 200 MB as four senders would, kept the blocks, and timed only `join` by the thread's CPU clock, with the product's allocator and a workspace of 64 MiB. It summed each task's best time of up to four.
Builds ran side by side. The machine had a load of 40 to 200 on 32 cores, and no counters of instructions. One build varied by a tenth, so only the figures of one row can be compared. All are local, in ns for each input row.

## The roofline

One thread here ran about five simple instructions in a ns, read memory beyond its own cache at 11 GB/s, and gathered a vector's element in 0.8 ns even from the cache.

| For a Zipf row | Least | Now | How the least was counted |
|---|--:|--:|---|
| Memory, as it is used now | 25 | | read 35 bytes of block; write, read and gather 72 of columns; write 29 |
| Memory, with no round trip | 6 | | the block and the result |
| Unpack, hash, probe, group | 35 | 80 | 14 fields, 10 columns and 2 hashes of a key, at about 175 instructions |
| Gather and encode | 30 | 85 | 10 gathered values, and an eighth of a small row's four strings in dictionaries |
| Compress | 45 | 90 | 3.4 matches at 45 instructions, and 8 literals at 9 |
| Copy, clear, allocate, checksum | 10 | 50 | |

So a perfect columnar path would save at most 20 ns of memory traffic. Two trials agree:

- **Partitions of a half, a quarter and an eighth of the size**, whose columns stay in the cache: uniform keys took 281, 285 and 292 against 285, and TPC-H 504, 508 and 525 against 502.
- **Sorting each tile of 2,048 rows by key** as it was unpacked, so that the writer's gather would be a merge: 280 against 268 without it, and 277 with the writer's warming pass off. The second gather costs what the first one saves.

Reading one column at a time from the blocks would also pass over every record once for each column, since records are rows.

## What each change gained

These come from profiles before and after, by function. Each is one profile, so differences under 3 ns mean little. The builds in the middle still sorted tiles, so about 10 ns of the last row are from ceasing to.

| Change | Uniform keys: before | After | TPC-H: before | After |
|---|--:|--:|--:|--:|
| Our own frames and matchers, all of compression | 157 | 94 | 243 | 174 |
| xxh3 with AVX-512, on blocks and the file | 15 | 7 | 15 | 9 |
| Fields of records, by vector gathers | 18 | 11 | 19 | 10 |
| The same, with one gather for all fields of a word (Zipf) | 11 | 8 | | |
| Looking keys up a vector at a time, in the cache; a table in key order; one build row for each key | 49 | 34 | 44 | 29 |
| Gathering a page with vectors | 35 | 22 | 38 | 26 |
| Copying and clearing: no spent keys, reserved strings, doubles and runs not spelled out | 48 | 29 | 52 | 48 |
| Dictionaries that grow, a page's strings gathered once, bounds by ranks, and prefixes; the whole join | 303 | 281 | 531 | 428 |

The slots for known indexes were not timed apart. Whole received blocks and aligned writes are outside this program: an earlier trial gave the first 2 to 4% of a cluster's CPU together with two other changes, and the second about 5% on ext4 and nothing on tmpfs.

### Our own frames: built, and taken out

The library's entropy stage takes 16 ns for each match: it converts the matches, counts three kinds of symbols in full, and works out each step of each state as it goes. So I wrote the same format in about 700 lines.
That found symbols and extra bits with vectors, counted a sample, and had a table with every step ready, so that a state took one load. Its Huffman codes were no quicker than the library's.
It is `output/compress/frame/` in the commit before "Leave the entropy coding of result pages to the library".

| The entropy stage by itself; two profiles each, side by side | Library | Ours, with what still went to the library | Gain, of the receiver's join | Of the whole job |
|---|--:|--:|--:|--:|
| Zipf | 84, 86 | 62, 59 | 5.5% | 2.2% |
| TPC-H | 104, 103 | 75, 73 | 4.4% | 1.9% |

**That is too little for owning a codec** whose mistakes would lie in users' files, where no row checksum sees them. So the matchers stayed, and give their matches to the library as before.
They took 39 against 62 on Zipf data, and 95 against 145 on TPC-H, with zstd's own search included. The whole job is taken as 1,130 and 1,550 ns a row.

| Page, alone | zstd level 1, ns a byte | Ours | Size over zstd's |
|---|--:|--:|--:|
| latitudes, which took 5.1 within a join by our matcher and the library's coder | | 1.6 | as before |
| runs of prices | 1.11 | 0.57 | 0.98 |
| dictionary indexes | 1.03 | 0.93 | 1.00 |

It was not taken out for any fault. Property tests had the library read back frames of any matches. 4,074 frames of eight kinds of result were also read by two decoders that share no code with it, klauspost/compress 1.21 and aircompressor 2.0. DuckDB, pyarrow and Polars read the same rows.

### Text

[An earlier matcher](writing-by-columns.md#what-failed) waited for each candidate. This one looks up only the start of each word, whatever matched before it, so all look-ups of a tile overlap. It compares 8 bytes back and 32 ahead, and then takes matches greedily with no branch.
I estimated 1.7 ns a byte, and it takes 2.7 for the search against zstd's 4.4. So it gains about a third.

| Bytes hashed, shortest match | `l_comment`: size over zstd's | `o_comment` | Addresses | English prose |
|---|--:|--:|--:|--:|
| 4, 4 | 1.17 | 1.09 | 1.20 | 1.06 |
| 6, 5 | 1.12 | 1.03 | 1.14 | 1.00 |
| **7, 6** | 1.11 | 1.03 | 1.06 | 1.01 |
| 8, 6 | 1.11 | 1.03 | 1.07 | 1.04 |

`l_comment` begins in the middle of words, and its page has nothing between strings. Once the start of each string counted as a word too, it came within the 7% that a fast link allows. On other links the limit is 2%, and most text still goes to zstd.
Sorted keys have no words that recur, and need only the string before them: that is `Method::Prefixes`, which made the uniform result 0.5% smaller.

### A string that the first block lacked

A column took the dictionary of its first block, and any other string became a literal. TPC-H is in date order, so a sender may never have seen some value of a flag. Such a literal also lies at the end of its buffer, where strings take a slow path.
That cost about 40 ns a row in hashes and in the writer's dictionary. I first blamed the long comments for it, and gave long strings a loop of their own, which saved 7. A column's dictionary now grows while it has no literals.

### Vectors that were not

The first build gained nothing from its gathers, because the compiler could not tell that the output was not the table. `simd::fill` passes the output as an argument of the function that has the target's features, which tells it.
Small tables are better computed than gathered: the symbols of matches took 8.6 ns with gathers, and 4.8 with comparisons in 32-bit lanes.

[An earlier xxh3](cpu-budget.md#what-failed) gained nothing in a loop of its own. In a join the library reached 4 GB/s, and explicit instructions with prefetching reach 9.

## The outcome

**The figures in this section and in the tables above were taken with our own frames.** Without them, expect 25 to 35 ns more on the nightly and TPC-H data. That build was not timed, nor were its sizes measured.

| Data | Before | After | Ratio | Result's size |
|---|--:|--:|--:|--:|
| uniform | 410 | 281 | 0.69 | 0.998 |
| Zipf | 397 | 303 | 0.76 | 0.994 |
| TPC-H | 644 | 428 | 0.66 | 1.015 |
| Zipf, TPC-H in a workspace of 9 MiB | 448, 659 | 371, 496 | 0.83, 0.75 | 1.010, 1.017 |
| Zipf, TPC-H from dense blocks | 538, 796 | 449, 700 | 0.83, 0.88 | 0.997, 1.001 |
| Zipf, as a twin | 1,164 | 1,048 | 0.90 | 1.000 |
| Zipf, in segments of 100 kB | 861 | 832 | 0.97 | 1.001 |

The tables below were made after most of the work. Only a prefetch for nested rows, the bounds of strings that begin alike and in part the gathering of a page's strings follow from their profiles.

| Data | Before | After | Ratio | Result's size |
|---|--:|--:|--:|--:|
| integer key, random numbers and prices | 241 | 170 | 0.71 | 1.000 |
| key of three columns, with digests and URLs | 435 | 345 | 0.79 | 1.000 |
| 350 columns; the same in 9 MiB | 8,807; 21,556 | 6,853; 20,426 | 0.78; 0.95 | 1.003; 1.008 |
| lists and structs | 740 | 483 | 0.65 | 1.000 |
| prose of 200 to 2,000 bytes | 7,453 | 7,420 | 1.00 | 1.000 |
| 2% of the rows match | 83 | 48 | 0.58 | 1.000 |
| many to many; the same in 9 MiB | 895; 997 | 703; 979 | 0.79; 0.98 | 1.001; 1.017 |

## What is left

- The profile is flat again. Apart from copies, only the gather, zstd's search on short texts and the matcher for doubles have over 4% of the join.
- Long values bypass the trials, and so always go to zstd's search.
- A twin costs three times an ordinary join. It unpacks and probes a large partition three times, and sorts each key's rows.
- In 9 MiB, trials and the tables of small blocks take back half of the gain, and each block's dictionaries are parsed and hashed again.
