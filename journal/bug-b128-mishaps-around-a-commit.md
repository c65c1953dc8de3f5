# B128: three mishaps around an Iceberg commit

**Found by** a model that tested stores, as five leads from reading. The tests are in `cli/tests/binary/table_logs.rs`, and the first three failed before.

**An upgrade to version 3 after the intent.** The catalog refuses a snapshot with no row ids for good, but none of the commit's requirements had failed, so it was sent again and again.
It now counts as a lost race, and the job makes a new intent. The test is `a_join_commits_to_a_catalogs_table_that_is_upgraded_to_version_3_after_its_intent`. Its catalog imitates the refusal, since pyiceberg writes no version 3.

**A catalog's properties for a new table were dropped,** so files went to the default folder in spite of `write.data.path`. The job now keeps those of the staged table, obeys that one, and commits them all.
The test is `a_new_table_keeps_the_properties_that_its_catalog_gives_it`.

**Two crashes before a folder's first hint** left two metadata files and no hint. That looks like a catalog's table, and is refused. The second commit now writes the hint first, which costs it a few requests.
The test is `a_folder_gets_its_first_hint_before_its_second_commit`. A folder that is already so needs its latest number put in `metadata/version-hint.text`.

## Two leads that are no bugs

**A 409 for the first write of the probe** was thought to make the store look as if it ignored conditions. We wrote a fix, but its test passed without it: `object_store` sends that write again.
The fix is gone, and `a_conflict_on_the_first_write_of_a_probe_does_not_condemn_the_store` stays.

**A refresh that cannot read the record it replaces deletes every hidden file,** even a running refresh's. By reading, that loses nothing. The files are deleted only after its commit, which fails any incremental refresh that is running.
A full one has only its index and record there, and without those the next refresh is full, as [after a removal of orphans](bug-b124-a-refresh-after-sparks-replace.md#sparks-removal-of-orphans-loses-nothing).
