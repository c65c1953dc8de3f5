# Making a result read back as its input did

## The problem

Version 0.1 kept each column's Parquet annotation and Arrow hint, and was judged by pyarrow and DuckDB.
Reading its results in Spark, pandas and Polars showed that this is not all that a column is:

- Spark, pandas and GeoParquet each keep a JSON document in the footer. Without it an interval came back
  as an integer, and `Int64` as floats.
- Two more keys say that dates are in Spark's legacy calendar. Without them 1500-06-15 became 1500-06-25.
- The order of a categorical is nowhere but in its dictionary pages, which we wrote in our own order.
- Spark could not read a column of random doubles at all. Our journal said that Spark read the results,
  but that was tried on 4.3 alone.

The trial `read_back` now has each of those programs write the inputs. Each then reads the inputs and the
result, and the two must agree. [docs/types.md](../docs/reference/types.md) has the rules that came of it.

## Documents are taken apart by column

Copying a footer's keys fails at the first rename, and when both sides have one. So each column carries its
own part of each document, and the result's documents are built from those. Spark takes its document for the
whole schema, so the columns of other writers must be listed too, as Spark would infer them. A type that Spark
lacks is listed under a name that it cannot parse, so that it reports the same error as for the input.
Leaving such a column out would have hidden it.

Two details were found only by reading results. DuckDB makes the text of a reference system part of the
type, so parsing and printing that JSON changed the type; it is now kept as spelled. And Arrow's library
rejects a whole schema that has Polars' 128-bit integer, so 0.1 lost the hints of every column beside one.

## The legacy calendar is converted, not passed on

| Option | Why not, or why |
|---|---|
| Copy the legacy keys to the result | A footer has one calendar and one zone, so it fails for mixed tables, and keys still miss their partners. |
| Convert dates, and refuse old timestamps outside UTC | A sentinel such as 0001-01-01 in a local zone is a common reason to write in that mode. |
| Convert by the tz database | Spark shifts by a table of its own, so another edition of the database could differ from it in silence. |
| **Convert by Spark's shifts** | The tables in 3.5.10 and 4.1.4 are identical. Less the calendar's own part, their 602 zones fit in 18 kB. |

Only the last was built. The price is that pyarrow and DuckDB read another date from the result than from
such an input, namely the true one. The first version of the test expected 1582-10-04 23:59:59 UTC to survive
in Berlin. It is 1582-10-05 there, a day that the legacy calendar lacks, so Spark itself had moved it.

## Categories are part of the schema

Dropping the ordered flag would be a silent change, and always widening the codes changes the type of every
categorical. Cutting row groups at 127 values keeps the type, but not the order. So the dictionary pages are read
when a file is described, and every chunk of the result begins with the table's categories. Page headers show
whether a chunk has values outside its dictionary. Since each file may now have a schema of its own, workers
merge schemas before they report them.

## Keys

`decimal(38,10)` and `decimal(38,18)` need 46 digits together, which Spark and Polars lack and DuckDB reads as a
double. But outside a full join the result's keys all come from one side, and a value that does not fit that
side's type has no partner. It is read as a null. The same rule lets an INT96 of 9999-12-31 meet nanoseconds.

## What portable encodings cost

The trial writes dictionaries, `PLAIN` and the three delta encodings for every type that may have them, and all
readers take them, Spark's vectorized one included. Only `BYTE_STREAM_SPLIT` had to become opt-in. These are the
bytes of results joined in one process, with 2 threads and 256 MiB:

| Data | Input | `--encodings all` | Default | Cost |
|---|---|---|---|---|
| nightly, Zipf | 100,335,193 | 83,756,010 | 87,788,383 | 4.8% |
| nightly, uniform | 100,199,202 | 78,933,923 | 82,452,072 | 4.5% |
| TPC-H, which has no floats | 97,911,218 | 100,258,041 | 100,133,956 | none |
| four doubles and four floats, normally distributed | 78,521,734 | 60,736,300 | 68,106,175 | 12.1% |
| eight doubles, rounded to two places | 23,250,979 | 22,741,812 | 22,767,308 | 0.1% |

Two runs differ by about 0.1%, as TPC-H shows. The result crosses the network once more as its second copy, so
on the nightly data that copy is 5% larger. The figures in [result-encoding.md](result-encoding.md) are those of `all`.

## Files that were refused

Three files of the public corpora were called corrupt. We could not fetch them, so the tests rebuild their
footers. The one with a dictionary offset of zero is reported to have a list in the field that later became the
length of a Bloom filter; scans already handled the offset itself, but `cat` did not. The one with an unannotated repeated field
states a row count of zero above its row groups. For the empty one the cause is a guess: of ten oddities tried
in an empty file, pyarrow and DuckDB both read four that we refused. An empty list with no type and the retired
annotation `NA` are now accepted. A row count with no row groups under it, and a column with no repetition, are not.
