# B69: a result with a struct column failed at its second batch

**Found by** a model that tested the Spark plugin, in plain use.

**How it showed.** A join of 70,000 rows with a struct failed with "should have as many children as in the schema". There was no fallback, since the join had completed. The project's tests had at most one batch in a task.

**Cause.** Spark's generated code calls `closeIfFreeable` on each batch that it has read. That closed the vectors of the Arrow stream, which loads its next batch into the same ones. A struct's vector drops its members when it is closed.

**Fix.** Spark gets vectors that it cannot close, and the stream closes them when the task ends. Moving each batch into new vectors would also do, but would leak under a reader that closes no batches.

**Cost.** A task holds its last batch until it loads the next.

**Test.** `test_every_type_is_read_across_batches` reads 300,000 rows of every type, with structs in structs, lists and maps. It fails without the fix when Spark generates code.
