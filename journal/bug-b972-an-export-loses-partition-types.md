# B972: `export` and `load` change partition values

**Found by** a model that tested the release binary.

**How it shows.** A table that was made with `--partition-by` is exported and loaded again, with no warning. The text `'NULL'` beside digits comes back as null, and the digits as integers. A `TIMESTAMPTZ` comes back as text with no zone, and a `TIMESTAMP`, a decimal and a boolean as text.

**The cause.** An export has those columns only in its folders' names, from which `load` guesses a type. The escapes that lazyjoin itself writes in a timestamp make it text.

**Options.**

| Where the types could go | Why not |
|---|---|
| The column in the files too | pyarrow refuses a column whose stored type differs from the one that it guesses for the folder. |
| The column in the files only | The layout would depend on the night's values, and programs that read a folder would break. |
| `_common_metadata` | Polars refuses a folder with files of two endings. |
| Every file's footer | Each file would have to be written again. |

The first and third are from what is known of those readers, and were not run.

**Fix.** `export` works out what `load` would guess. If that differs from the table, it adds one Parquet file with no rows, whose footer states the types (`schema/folder_types.rs`). `load`, `attach` and joins use a stated type if all files that state it agree, and every folder's value would be written the same again (B983).

**Test.** `partition_columns_keep_their_types_through_an_export`.

**Cost.** One more file in such an export. Other programs still guess, and so does lazyjoin for a folder that a join wrote with `--partition-by`, as Spark does.
