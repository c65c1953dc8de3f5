# B70: the plugin read files that Spark refuses, and a date moved

**Found by** a model that tested the Spark plugin.

**How it showed.** A file had a date where its table had a timestamp. Spark raised an error. The plugin gave midnight in UTC, which in Los Angeles is the day before.
It also read a `bigint` as a `double`, nanoseconds as a timestamp, a column of no type as a string, and one of two columns `x` and `X`.

**Cause.** A list of files got the engine's own rules for widening, which allow more than Spark's. A comparison with Spark's reader showed one more case: Spark reads an unsigned 32-bit integer under a `double` as signed.

**Options.** The plugin could read every footer first, but the workers read them anyway. Making all lists strict would break other hosts, and Iceberg has a reader of its own. Neither was built.

**Fix.** A list may be `strict`, and the plugin's lists of Parquet and Delta files are. The mark is part of each column's declaration, so a worker refuses such a file when it opens it, and Spark then runs the join.
The mark is left out when it is false, so no stored schema changes.

**What remains.** Spark refuses bytes of a fixed length under a string. A result that Spark reads carries its strings as bytes, so the plugin gives those bytes, unchanged.

**Cost.** No added request. A strict column compares its name with all of the file's, where it could stop at the first match.

**Test.** `test_a_file_is_read_only_as_spark_reads_it`. Its nine refusals fail without the fix, and its ten widenings must still be handed over.
