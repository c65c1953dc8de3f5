# B70: the plugin read files that Spark refuses, and a date moved

**Found by** a model that tested the Spark plugin.

**How it showed.** A file had a date where its table had a timestamp. Spark raised an error. The plugin gave midnight in UTC, which in Los Angeles is the day before.
It also read a `bigint` as a `double`, nanoseconds as a timestamp, a column of no type as a string, and one of two columns `x` and `X`.

**Cause.** A list of files got the engine's own rules for widening, which allow more than Spark's. A comparison with Spark's reader showed one more case: Spark reads an unsigned 32-bit integer under a `double` as signed.

**Options.** The plugin could read every footer first, but the workers read them anyway. Making all lists strict would break other hosts, and Iceberg has a reader of its own. Neither was built.

**Fix.** A list may be `strict`, and the plugin's lists of Parquet and Delta files are. The mark is part of each column's declaration, so a worker refuses such a file when it opens it, and Spark then runs the join.
The mark is left out when it is false, so no stored schema changes.

**Cost.** No added request. A strict column compares its name with all of the file's, where it could stop at the first match.

**Test.** `test_a_file_is_read_only_as_spark_reads_it`. Its nine refusals fail without the fix, and its ten widenings must still be handed over.

## Unsigned integers, and bytes of a fixed length

A later comparison read 36 pairs of a stored and a declared type with the plugin on and off. Four differed, each with an error in Spark alone: `uint32` under `int`, `uint64` under `int` and `bigint`, and fixed-length bytes under `string`.
Where the two widths are equal, Spark's error comes from its decoder of dictionaries. A strict list refuses such a file whatever its encoding, since Spark then gives its own answer or error.

The engine could not see the last case, because a result that Spark reads declares its strings as bytes. To refuse fixed-length bytes under every `binary` would have given back tables of UUIDs, which Spark reads.
So the plugin marks each field that it has turned into bytes with `lazyjoin.text`, and only those refuse. The mark is left out of a stored schema when it is false. In a map with a string on one side, it covers the other side too, which only gives that join back.

The test gained six refusals, which fail without the fix, and two cases that must still be handed over.
