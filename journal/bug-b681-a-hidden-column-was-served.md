# B681: a refreshed table's hidden column was served after an edit

**Who found it.** An independent review by a model, on the binary of 8c22211a.

**How it showed.** After an `INSERT` into a refreshed table, plain Parquet readers got a third column, `_lazyjoin_class`.

**Cause.** The endpoint knew such files by the table's record of its refresh, which an edit drops while it keeps the files.

**Fix.** A file with a column that is none of the table's is refused as plain Parquet, whatever the table's history. That also covers tables that were edited earlier. [Checking files as they are served](checking-served-files.md) has the design and its cost.

**Test.** The trial `port: values`.
