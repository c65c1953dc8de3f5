# B968: Polars reads JSON as bytes, and a column of nulls as integers

**Found by** a model that tested the release binary.

**How it shows.** Polars reads a file of pyarrow with JSON as text and a column of no type as `Null`. In a result they are `Binary` and `Int32`. After a load and an append, it cannot read the table's export.

**Cause.** Guessed: a result has no Arrow schema where Parquet's types imply it, and Polars needs one for these two. `export` takes both kinds of file for alike, and copies them.

**Fix.** The guess was right. A result with such a column now always has an Arrow schema, and `export` rewrites a table of which only some files have one.

**Test.** `polars_reads_json_and_untyped_columns_of_a_result_as_those_of_its_input`.

**Cost.** A larger footer for those results.
