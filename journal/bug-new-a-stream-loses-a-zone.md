# New: a stream lost a time zone, and gave numbers a false order

## How it showed

pyarrow wrote a timestamp in `Europe/Oslo` with `coerce_timestamps="us"`, or one in seconds. `cat` gave the right instant in UTC, so its hour and day differed from those that pyarrow reads from the file.
An ordered categorical of numbers came as an ordered dictionary, whose order was that in which the values occurred.

## The cause

Arrow's Rust reader takes a zone from a file's Arrow schema only if that also names the stored unit. And only categories of strings and bytes are learnt from a table's files.

## The fix

A stream has the stated zone in the stored unit, and gives any other ordered categorical as its values, as pyarrow does (`rows/arrow/mod.rs`).

## The test

`a_stream_keeps_a_zone_in_any_unit_and_states_no_false_order_of_numbers`, which fails without the fix.

## What it cost

Such a categorical takes more bytes in the stream. No stored format or message changed.

## The attempt to break it

An independent review streamed six files of pyarrow, fastparquet and Polars that 0e7bf43 had loaded. They had zones in several units, also in lists, maps and structs, and ordered categoricals of strings, integers, floats, booleans, dates and timestamps.
The values were those that pyarrow reads from the files, except that an INT96 has its stated zone, which pyarrow drops. Three files that 0e7bf43 could not stream, for an ordered categorical of booleans, are now read. It found no fault.
