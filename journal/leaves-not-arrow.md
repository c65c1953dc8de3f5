# Rows travel as Parquet leaves, not as Arrow arrays

## The problem

Payloads of any type must come through unchanged, within 6 to 24 MiB. The plan was to read and write through
Arrow. Reading the `parquet` crate's source showed two things in the way.

- **Types.** Arrow has no type for Parquet's interval, so one of months, days and milliseconds is read as days
  and milliseconds. INT96 becomes 64 bits of nanoseconds, which end in 2262. ENUM becomes binary.
- **Memory.** Its reader holds a whole page of every column. DuckDB writes one page for a column chunk, of up to
  100 MB. A row group of the nightly data alone is more than 6 MiB.

So the Arrow path was not built, and there are no figures for it.

## What was done

Values stay as Parquet stores them. A nested leaf travels as its levels and values, and the result is written
under the input's own annotations and Arrow hints. Only keys and decimals are ever converted, exactly or not at all.
The library still parses footers and schemas. The price is a page decoder of our own. It is tested against the
library's writer in every codec and encoding, and with every byte of a file damaged in turn. It was also run on
files from DuckDB, pyarrow and Polars.

A page larger than its share of memory is streamed. An open zstd stream holds a window of 2 MB, which for ten
columns is more than the pages were. So for pages of moderate size the stream is closed after each share and
started again. What that costs depends on the share, here of 11 MiB, on Zipf data and a busy machine:

| Share for pages | ns to scan a row | Runs | Their indexes |
|---|---|---|---|
| **a third** | 556 | 29 | 252 KB |
| half | 496 | 39 | 294 KB |
| all | 436 | 82 | 475 KB |

A third stays. Smaller runs would cost a worker index memory for the whole job, and a read each in every merge.

`tests/memory.rs` measures the heap, zstd included. With an allowance of 6 MiB, a scan of one 36 MB page peaks at
3.7 MiB under zstd and 5.2 MiB under Snappy.

## Limits

A row of several MiB is held a few times over, on top of the allowance. So is a page in the old LZ4 codec, which cannot
be streamed. Large dictionaries and pages in BYTE_STREAM_SPLIT were too, until they were [shelved](strained-workers.md).
