# Plain files that the workers wrote for Spark lost their columns' metadata

**Found by** a model that tested the Spark plugin, as a lead that it saw once.

**How it showed.** After `df.write.parquet(...)` of a join, the files' schema had no comments, and a `varchar(n)` was a `string`. Without the plugin both are kept.

**Cause.** Spark keeps them in its own schema in each footer. The plugin's layout did not pass them on, and a layout's files had no such schema.

**Options.** To leave each write with a comment to Spark would lose ordinary writes. To keep all metadata of every layout would change what existing layouts mean, so that a stored job id would not match its repeat. Neither was built.

**Fix.** A layout's field may state its entry for the footer, as `lazyjoin.footer`, and the plugin states it for plain Parquet. Delta and Iceberg keep their schemas in their own metadata.
A layout enforces a declared length, whereas Spark only notes it in a plain file, so Spark's tasks write those columns.

**Cost.** A plain write with a `CHAR` or `VARCHAR` column is done by Spark, from lazyjoin's result. Each footer holds one more document.

**Test.** `test_plain_files_keep_the_metadata_of_their_columns`. Its three cases fail without the fix.
