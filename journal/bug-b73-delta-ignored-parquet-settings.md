# B73: Delta writes ignored the session's settings for Parquet

**Found by** a model that tested the Spark plugin.

**How it showed.** With gzip, INT96 or the legacy calendar set, the workers still wrote a Delta table's files with zstd, microseconds and the proleptic calendar.

**Cause.** Delta uses Spark's Parquet writer, but the list of that writer's settings was checked only for plain Parquet.

**Fix.** `WriterSettings` has the one list, for both. Iceberg has a writer of its own, and shares the checks of the codec and of encryption.

**Cost.** Under such a setting, Spark's tasks write the files from lazyjoin's result. That includes a session which sets `snappy` explicitly.

**Test.** `test_spark_writes_the_files_if_the_session_asks_for_others`.
