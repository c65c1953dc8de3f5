# B601: `drop` exited with 0, and the table kept its rows

**Found by** an independent review by a model. Three clients appended, and a fourth dropped the table. In 9 of 64 rounds the old rows were all still there.

**Cause.** A drop names the version that its client looked up, so that a late copy of the request cannot take a newer table. If that version had been replaced, the drop was placed just before the replacement and did nothing. But an append commits as a replacement, and keeps the rows.

**Fix.** The record of a version's end names the version that continues it, if any. A drop follows those links, and is of the last. All of them get its token, so of two drops that looked up different versions only one succeeds, and none of them is shown once the drop is confirmed ahead of a commit that waits for room.

| Option | Against it |
|---|---|
| Refuse, and have the client look again | A look-up shows only confirmed versions, so steady appends would starve the drop. |
| Name the table's first version in the request | A version that a recovery sets aside has the same origin as its rival, so their tokens would collide. |
| Drop whatever has the name | A late copy of the request would take a table that was made anew. |

**Cost.** One stored field. A drop searches up to 20,000 records.

**Test.** `a_drop_takes_its_table_though_edits_have_committed_since_it_was_looked_up` in `end-to-end/tests/binary/lineage.rs`, and the simulator's `HISTORY_SEEDS`. Its oracle had copied the code's rule, and now follows a model of the table.
