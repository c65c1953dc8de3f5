# B72: a Delta `INSERT` that left out a partition column failed

**Found by** a model that tested the Spark plugin, in plain use.

**How it showed.** `INSERT INTO t (k, w)` failed with `DELTA_PARTITION_COLUMN_NOT_FOUND`, where Spark alone wrote null to the partition column.

**Cause.** The plugin puts Delta's insert together from Delta's parts, and left out the option with which Delta's own builder fills missing columns with null.

**Fix.** It passes that option under the same setting of Spark's. The write is still handed over, at no cost.

**Test.** `test_an_insert_may_leave_out_columns`.
