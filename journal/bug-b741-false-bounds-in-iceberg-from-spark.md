# B741: the Spark plugin commits false bounds to Iceberg

It was found by a model that tested the release binary. It is open.

**How it showed.** The workers wrote a join of 300,000 rows to an Iceberg table for Spark. A double column had one NaN, and 40 values of 1e6
in the same row group. The manifest's upper bound was 99. `WHERE kg = 1e6` found no row, and Spark's `DELETE WHERE kg < 1000` dropped the
file, with the 41 rows that did not match. With no NaN, or with the plugin off, both were right.

**The cause.** `IcebergWrite.describe` has Iceberg make a file's metrics from its footer. lazyjoin leaves out the bounds of a row group with a
NaN, but states its nulls. Iceberg takes such a group for one of only nulls, and makes the file's bounds from the other groups. It also gets no
count of NaNs that way. lazyjoin's own commits to Iceberg and Delta leave such a file's bounds out, and are right.
