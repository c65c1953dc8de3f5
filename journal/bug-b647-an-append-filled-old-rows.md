# B647: an append gave old rows its source's default

**Who found it.** An independent review by a model, on the binary of 8c22211a.

**How it showed.** 100 rows whose file lacked a column read as null before an append, and as 7 after it.

**Cause.** The union of the table's column and the result's took in Spark's `EXISTS_DEFAULT`.

**Fix.** The table keeps its metadata, and a file with another default is written again. See [The table owns its columns](the-table-owns-its-columns.md).

**Test.** The trial `columns-metadata`.
