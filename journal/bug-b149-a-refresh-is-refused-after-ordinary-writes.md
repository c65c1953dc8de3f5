# B149: a refresh was refused though nobody had replaced its table

**Found by** a model that tested [the fix of B124](bug-b124-a-refresh-after-sparks-replace.md). It was a regression of that fix, in two forms.

- A `MERGE` of deltalake 1.7.0 that adds a column gives the table a new id, as Spark's replacement does.
- pyiceberg's `overwrite` is a deletion and an append, and its expiry erases the append's parent. That looks like a branch that begins anew.

**Cause.** The present state of the table does not tell these from a replacement. Its history does.

**Options.** Asking whether a file of the refresh is left fails when the merge rewrites them all. Going by the engine's name in an Iceberg summary would let a replacement by any other engine through.

**Fix.** In Delta, if the id differs, the commits since the refresh are read. The mark counts if only merges changed the id. In Iceberg the branch is followed back through the earlier metadata files, which still have the parent.

**Cost.** Only a refresh pays, and only if the id has changed or no refresh's snapshot is in sight.

**Tests.** `a_refresh_goes_on_after_a_merge_has_given_its_delta_table_a_new_id` and `a_refresh_goes_on_after_an_overwrite_and_an_expiry_that_erases_the_parent` in `cli/tests/binary/table_upkeep.rs`.

## What is left

If the history has been cleaned away, [a file of the last refresh](bug-b148-a-join-revives-a-refreshs-mark.md#once-the-history-is-gone) now proves the descent. `a_merge_is_no_replacement_though_the_tables_history_is_gone` failed before.

With no such file either, the refresh is refused on purpose. Take two histories after a refresh:

1. pyiceberg overwrites all rows.
2. Spark replaces the table by one of the same definition, and pyiceberg overwrites all rows.

Then the snapshots expire, and the earlier metadata files are deleted. Both leave the same UUID, properties and tags, a main branch with no settings, and one snapshot with no parent and only foreign files.
Only counters differ, and one more write in the first history makes them equal. So a refresh that goes on in the first erases Spark's table in the second.
In Delta, a merge that rewrites every file and a replacement that restates the table's properties likewise leave a new id, the old `txn` actions and only foreign files.
A refusal costs one `--replace`, and loses nothing. `an_overwrite_is_no_replacement_though_the_tables_history_is_gone` is expected to fail.
