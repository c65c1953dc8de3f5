# Result encoding

## The problem

The result crosses the network once more, as its second copy. Now that blocks are 0.66 of the input, it is
the larger half of the traffic. The bar is 1.1 times what DuckDB writes in key order. DuckDB has row groups
of 122,880 rows and a global sort. A join here has a few MiB for writing, and one hash partition at a time.

Sizes are over the input's bytes. Times are from a very busy machine, with the versions pinned to one core.

## Where it stands

On 200 MB, with 11 MiB for the join and segments of about 4 MB:

| Data | Ours | DuckDB | Ours over DuckDB |
|---|---|---|---|
| nightly, Zipf | 0.832 | 0.921 | 0.90 |
| nightly, uniform | 0.779 | 0.845 | 0.92 |
| TPC-H | 1.027 | 1.098 | 0.94 |

Memory and segment size matter little. Zipf is 0.854 with 6 MiB, 0.822 with 256 MiB, and 0.846 in segments
of 0.4 MB. DuckDB 2.0, pyarrow 27, Polars 2.2 and Spark 4.3 read the results.

## What each choice is worth

Pages are encoded by our own code. For each column chunk it compresses a sample in each encoding that all
those readers know. The `parquet` crate's writer was not measured: it fixes encodings before it sees data,
and keeps a zstd context for each column. One change at a time, on 50 MB of Zipf and 25 MB of TPC-H:

| Variant | Zipf | TPC-H | ns to join a TPC-H row |
|---|---|---|---|
| **As kept** | 0.853 | 1.032 | 910 |
| Only dictionaries and plain | 0.967 | 1.097 | 950 |
| Dictionary indexes always packed tightly | 0.865 | 1.062 | 812 |
| No new zstd block between levels, lengths, text and float lanes | 0.873 | 1.041 | 907 |
| Keys grouped but not sorted | 0.854 | 1.032 | 911 |
| zstd 2 | 0.854 | 1.038 | 922 |
| zstd 3 | 0.853 | 1.018 | 1007 |
| zstd 6 | 0.856 | 1.002 | 1923 |

Most of the gain is DELTA_BINARY_PACKED on integers: a timestamp takes 4.46 bytes where DuckDB's takes 5.53.
Coordinates are the loss, at 6.46 bytes against 6.29. They are 40% of the result, and Parquet has no way to
say that a float has six decimal places.

Sorting the keys was expected to matter, and does not while a key has many rows. With unique keys it
gives 2% (0.453 against 0.462), so it stays.

Indexes at a width of whole bytes, or each as a run, are larger before zstd and often smaller after.

## What went wrong

- A page of one blob skipped the dictionary, and in doing so dropped the empty dictionary that earlier pages of
  nulls referred to. Arrow's reader, which the tests use, accepted that. DuckDB did not. The tests now check
  the structure too, on columns that change character from page to page.
- A blob with 15 partners was stored 15 times, because it filled a row group alone: 1.39 against DuckDB's 0.99.
  A row group now stays open while a blob only repeats, which gives 0.98.
- The memory test showed 11 MiB against an allowance of 6. Wide rows had made so many row groups that the
  library's record of them outgrew the rows. Row groups are now kept already encoded, and the peak is 4.3 MiB.
- With no memory at all, a page of no rows was written, which pyarrow and Arrow's reader take for the end of
  the data. The property test found it. It is now an assertion.

## Still poor

One key with 24 rows of 1 MiB on each side gives 11.4, where DuckDB gives 0.95. Its dictionary holds all 48
values, and ours cannot in 11 MiB. The result is right, and memory stays bounded.

Segments had no statistics then. [Finding one key in a result](result-indexes.md) added them.
