# C7: a file took a worker past its memory

## How it showed

At `--memory 16MiB` the bound is 80 MiB. Lists of 6 MiB took a worker to 178 MiB, rows of 32 MiB to 163, and 10,000 columns to 109. A dictionary
that was larger than `--scratch` took it to 127, and the join then stalled. The other four cases of this bug already held.

## The cause

- The limit on a row, a footer or a page was `--memory` plus 64 MiB for each. That is the whole bound, and a row is held in several copies.
- An item of a list took two or three bytes in the shuffle, and ten in the writer, which staged a whole row at once.
- Nothing counted the memory that each column takes, which is 4.5 to 11 KiB.
- Pages that found no room on scratch stayed in memory, up to that same limit for each scan.

Reading the code showed siblings. Each column of a batch could run ahead to a long value of a different row. A row of many medium values never took the lock for
oversized rows. A footer that named one range of the file many times was expanded into a list of every repeat.

## The fix

- A worker sets aside a sixteenth of its memory beyond 16 MiB, and the limits in [limits.md](../docs/reference/limits.md) follow from that. A reader adds up its footer,
  pages and row before it allocates more (`rows/src/input/limits.rs`).
- Long lists are bit-packed in the shuffle (`rows/src/schema/entries.rs`), and the writer unpacks them a page at a time.
- A scan keeps 40 bytes of each column chunk in place of 450, so the lower limit on footers admits more of them at small memory than the old one did.
- Columns, names and metadata are charged against a limit, for a file and for a join. Wide tables are read and written by one thread at a time.
- While a long value waits in a batch, the other columns of strings advance by one row. A long row is copied less often, and freed memory is returned before the lock is.
- A scan or a join that loads a row of more than half the limit takes turns with the merges of such rows.
- All scans share one small allowance for pages without scratch. A scan whose own pages fill most of scratch refuses its file.

## The tests

`cli/tests/binary/memory_bound.rs`, and those of `rows/src/schema/entries.rs`.

## What it cost

- Some files are now refused that were joined beyond the bound, or within it by luck. The longest row is 8.5 MiB at 16MiB and 93 MiB at the default of 8GiB, where it was 80 and
  512 MiB. A large file may have about 1,800 columns at 16MiB, and 8,000 at 128MiB.
- Runs and blocks have up to a sixteenth of `--memory` less. Where a thread has only 9 MiB, tables of more than several hundred columns use one thread at a time. So do rows of over half the limit. None of this was timed.
- Lists of more than 1,024 items have another form in runs and blocks, which is part of the unreleased protocol 9. Nothing that is stored has changed its format.
- In a result, a list that is too long for the writer's memory continues from one page to the next, as Parquet allows. pyarrow, DuckDB, Polars, Spark 4.1 and `cat` read such files
  correctly.

Rows of 8 MiB peaked at 62 to 71 MiB in a build for tests, whose code alone takes 29 MiB. The margin is thinner if such a row is spread over hundreds of columns. The footer of a segment still grew
with its row groups, until [it was moved to the disk](#long-footers).

## The attempt to break it

An independent review ran 182 joins of random lists, maps and structs, with lengths around the edge of a pack, into plain, partitioned and Delta results. It read them with pyarrow,
DuckDB and Polars, and 20 more with `cat`. No value was wrong. On workers of 16 MiB it found these faults, which are fixed:

- **A join of allowed rows into a table never finished.** Merging read the result's pieces under the limits for inputs, though a result has the rows and columns of both sides.
  Two lists of 6 MiB, or twice 980 columns, failed every merge until the stall timeout. Merges are no longer held to those limits.
- **Rows of up to 8 MiB were refused.** A few nulls in a list of bytes added a quarter to its size, and lists of decimals were not packed. A pack now lists its few unusual entries.
- **A wide Delta result took a worker to 102 MiB,** since the columns of the table that is written were not counted. Counting them costs width: at 16 MiB, such a result can have about 2,000 columns.
- **A segment's footer** is now kept compressed while it is written. One join of 1,200 columns went from 77 to 71 MiB, and two other wide joins did not change. It still grows with the segment.

Their tests are in `memory_bound.rs`, `rows/src/schema/entries.rs` and `rows/src/output/footer.rs`.

The build for tests still passed 80 MiB in some joins. It reached 93 with rows of 8 MiB in 500 columns on both sides, 90 with a partitioned result of 1,800 columns, 87 with a Delta result of 1,200 columns and 300,000 rows, and 82 with two values of 6 or 8 MiB
in a row of a Delta table. Its code takes about 20 MiB more than an idle release build [once did](worker-memory.md), and no release build was measured. [The last section](#what-was-heap-and-what-was-code) fixes that. A wide join beside another job was not tried.

The fix gave two tests in `hostile_files.rs` smaller values, because the old ones are now refused before the sums that those tests are about. It also halved their allowance of memory, so they
are stricter. The old workloads are back as two more tests, under the same allowance. No document promised a longer row or more columns than are now allowed.

## What was heap, and what was code

The workers' anonymous and file-backed memory were sampled apart, every 3 ms, in self-joins on two workers of 16 MiB and two threads. All are builds for tests, and the sizes are in MiB.

| Join | Heap before | Peak before | Heap after | Peak after |
|---|--:|--:|--:|--:|
| Rows of 8 MiB in 500 columns | 59 | 86 | 51 | 68 |
| Values of 8 MiB, into a partitioned Delta table | 71 | 101 | 32 | 57 |
| 3,500 columns in the result | 46 | 75 | 45 | 63 |
| 1,200 columns, into a Delta table | 41 | 71 | 41 | 65 |

There were three causes.

- **A long row of any partition but a task's first was held four times,** on its way through a buffer and a block to scratch. A release build would have passed the bound too. Its values are now written
  to scratch as they are, with a checksum, and come back as a row group of their own (`rows/src/layout/long_rows.rs`).
- **Two allocators each kept free memory that the other could not use.** A row of many values is in small buffers, and its run is in a large one. While the lock for oversized rows is held, the allocator of large buffers
  keeps 32 MiB less, and the system's gives its free pages back before 4 MiB or more are mapped.
- **Code took 29 to 42 MiB, and the bound had no hold on it.** The same binary took 7 MiB more after `cp` had written it, presumably since the kernel then cached it in larger pieces. A worker that is near its bound, or
  that takes the lock with over 12 MiB beyond `--memory` resident, now unmaps its own code and constants (`cli/src/allocator/code.rs`). About 15 MiB come back as they are used. This lowers the resident memory, which is what is promised.
  It does not lower the machine's use of memory by itself, since the pages stay in the kernel's cache until they are wanted for something else.

The first two alone left the first join at 86 MiB. The tests still measure the whole peak, code included. `rows_of_8_mib_in_hundreds_of_columns_on_both_sides_are_joined_within_memory` is now an ordinary test,
and `rows_of_8_mib_on_both_sides_are_written_to_partitions_within_memory` fails without the fix. Rows of 8 MiB in 30, 900 and 1,750 columns, some into partitioned tables, peaked at 64 MiB or less.

The limits are unchanged. The widest join that is allowed has 45 to 48 MiB of heap, so perhaps a quarter more columns would fit, and the rest is the margin for a second job. The Delta result of 300,000 rows was
run again with only 15,000, and no release build was measured.

The cost is page faults around each turn of the lock, and a debugger's breakpoints are lost when the code is unmapped. Partitions with such a row are written as Parquet by their task, where small ones were blocks. No format changed.

### What unmapping code does and does not save

An independent review read this part. **Unmapping frees no memory.** The pages are clean and stay in the kernel's cache, where a container is still charged for them, and the kernel could always have dropped them when it was short.
It makes no worker safer from being killed. It only lowers the resident size, so that code which is not in use does not count. The other two fixes did lower the heap, as the table shows. But the first join is within its bound only
through this one, and with all its code counted it would take about 86 MiB in a build for tests. It was kept, because the promise was stated as resident size. It has [since been deleted](private-memory.md).

It was not quite sound. It trusted the program's headers, so it would have lost the code of a packed binary, or of one with relocations in its code. It now drops only segments that `/proc/self/smaps` shows, at the start, to come from a file and
to have no private page. The test is `only_pages_that_are_as_in_their_file_are_dropped`. No such binary was built.

By reading, the rest is sound. A binary that is replaced keeps its old file for as long as it is mapped, a static one has the same headers, and outside Linux nothing is done. It happens at most twice a second and once for each turn of the lock,
and the pages come back without any reading of the disk unless the kernel has dropped them.

## Long footers

A worker kept the footer of a result file in memory until the file ended, at up to 16 bytes for each column of each row group. Each 512 KiB of it is now compressed and written to a temporary
file on the data disk, and is checked against a checksum when it is read back. Memory holds 32 bytes for each such pack, and Parquet allows 8,192 of them. A merge on a worker does the same.
A client, which has no `--memory`, still keeps the packs in memory.

`the_memory_of_a_footer_has_a_bound` is now an ordinary test, beside `a_footer_that_is_damaged_on_the_disk_is_not_written`. A join of 40,000 rows and 702 columns at 16 MiB wrote footers of 1.4 MB
into a folder and 2.5 MB into a Delta table, and pyarrow read the right values from both. No peak of a process was measured with a footer that would have passed the bound.

It costs one temporary file and a buffer of 256 KiB for each file with a footer of over 512 KiB. No format or message changed.

An independent review joined 1,300 and 2,000 columns at 16 MiB, into footers of up to 4 MB: with no cluster, with partitions, on two workers, and into S3. While a footer's temporary file existed, it
damaged that file, killed its worker, or filled its disk. The damage and the full disk were reported, pyarrow read the right values each time, and no temporary file was left. That two writers of one
segment still write the same bytes was only read: where a row group ends depends on nothing in the temporary file.
