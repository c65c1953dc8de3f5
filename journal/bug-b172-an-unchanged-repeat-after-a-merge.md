# B172: the repeat of an unchanged refresh said that its version was lost

**Found by** a model that tested clients and connectors. After a `MERGE` of `deltalake` had added a column, the repeat exited with 2.

**The cause and the fix** are those of [B167](bug-b167-a-delta-table-with-a-new-id.md): the table had a new id, and so seemed to be another. A table that really was made again is still told apart, since it lacks the receipt of the refresh that wrote the rows.

**The test** is `a_repeat_finds_its_version_after_the_id_has_changed`, which failed before the fix.
