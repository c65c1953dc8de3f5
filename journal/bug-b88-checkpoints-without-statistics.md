# B88: a checkpoint lost every file's statistics

A model that tested the connectors found it. In a Delta table with `delta.checkpoint.writeStatsAsJson = false`, our checkpoint had no statistics at all.
A file with a deletion vector must have its count of rows, so Spark's `RESTORE` then failed.

`writeStatsAsStruct` is on by default in Spark, and off in `delta_kernel`. To turn it on for every table would have made each checkpoint larger and slower for no gain.
So the kernel is told that it is on only where JSON is off and the table does not say otherwise. Statistics that an earlier checkpoint has dropped do not come back until the files are written again.

The test is `a_checkpoint_keeps_statistics_as_a_struct_if_it_may_not_as_json`, in `cli/tests/binary/delta_properties.rs`. Other tables pay nothing.
