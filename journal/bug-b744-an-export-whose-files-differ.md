# B744: an appended table's export was rounded or unreadable in pandas

**Who found it.** A model that tested the release binary.

**How it showed.** pandas read 9007199254740993 as a float, or failed on a categorical's codes, in the export of a table that had been appended to. Loaded folders whose files differ in such ways did the same.

**Cause.** Readers of a folder go by its first file. `export` wrote files again only if they differed in their Parquet columns, and not if they differed in Arrow's types or pandas' dtypes.

**Fix.** It compares what each footer makes of the table's columns, and writes all files again if any two differ. That costs one more reading of each footer, and a decoding of such tables.

**Test.** The trial `columns-exported`.
