# B932: a statement could not put a UUID where an append did

**Found by** the trial `columns-lakes`, which takes each type through each edit of a Delta and an Iceberg table.

**How it showed.** Delta stores a UUID as bytes. `--append` took a UUID for that column, and `INSERT`, `UPDATE` and `MERGE` exited with 2.

**Cause.** A statement casts its values first, and the evaluator lacked DuckDB's cast from a UUID to its bytes.

**Fix.** It has that cast, which costs nothing. Leaving the pair to the writer mended only `INSERT`, since an `UPDATE` converts its values earlier.
