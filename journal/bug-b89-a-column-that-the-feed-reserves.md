# B89: `--overwrite-schema` added a column that the change feed reserves

A model that tested the connectors found it. A join gave a Delta table with a change data feed the column `_change_type`, and exited with 0.
Spark's next `INSERT` succeeded, and no reader saw its row. The feed could not be read either.

Spark refuses the feed's three names when it changes a schema, and `set_columns` did not. It now does, before any work, with exit code 2. To rename the column silently would have been the other way, and a surprise.

The test is `a_table_with_a_change_feed_gets_no_column_that_the_feed_reserves`, in `cli/tests/binary/delta_properties.rs`. It costs nothing.
