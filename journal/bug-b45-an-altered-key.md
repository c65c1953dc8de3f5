# B45: a refreshed outer join lost unmatched rows if the table altered its key

**Found by** a model that tested incremental refreshes.

**How it showed.** A right join was refreshed into Delta after a day had expired. With a `CHAR(8)` key it had 800 rows, where DuckDB has 810. With the key as the partition column, and one key empty, it had 809. Later nights said `unchanged`.

**The cause.** When the big table loses a file, only the result still has that file's keys, so the refresh reads them there. It stored a hidden column of classes only if the key's *type* was one that a table might alter, and it took text for safe. It never looked at the table's column.
So it hashed `"p1      "` or null, and looked for lone rows in the wrong classes. The same held for an integer key in a `double` column, which the new test showed on 48ea14f5.

**The fix.** The leader holds each key against the table's layout (`ResolvedJoin::keys_survive`), and tells the stages. A key is read back only if it is no identity partition, and is one of these:

| The key | The table's column |
|---|---|
| a signed integer | a signed integer |
| a date | a date |
| bytes | bytes |
| text | a string that is neither `CHAR` nor `VARCHAR` |

All others get the hidden column. The release's number in the record is raised, so every table's next refresh is full, which mends it.

**Not chosen.** A hidden column for all text keys needs no layout, but makes the commonest tables larger. Comparing the classes of the dropped files with their group's sum would catch the error, but would make every such night a full join.

**The cost.** Tables with such keys gain a column of one integer for each row. With a plain string key, a result of 20,000 rows had the same 29,269 bytes before and after.

**The tests** are in `cli/tests/binary/refresh_keys.rs`, with `deltalake` as the reader. One starts from a table that 48ea14f5 really left two rows short. That one, and those for padded and widened keys, fail on that release.
The `mishaps` histories of `testbed trial refresh` have a `CHAR` key too.

**The empty partition value.** With this fix alone, both cases of the finder's script held, and so did a test of the empty key that failed on 48ea14f5. [Another fix](bug-w25-empty-partition-value.md) then made every join refuse such a value, which takes away the trigger of the second case.
A table with such a key is therefore mended only once its command selects `nullif(k, '')`, or the key is gone. [Until then a refresh is refused, as a full join is](bug-w25-empty-partition-value.md#a-table-that-48ea14f5-refreshed-with-such-a-key).

## What the fix broke

**Found by** a model that tested this fix. It killed a cluster of 48ea14f5 while a refresh wrote to Delta or Iceberg, and started the new binary. The job exited with 2: "column `_lazyjoin_class` is in the result and not in the table".
A refresh that was already sealed committed, restarts within either release held, and the next refresh was full and right.

**The cause.** The fix gave a stored field of a stage's plan, `is_conformed`, a new meaning. That looked safe, since a course of another release starts over.
But the old stage resumes first, and fails under the new meaning, and the leader looked at a stage's failure before it looked at the course.

**The fix.** The failure of a stage counts no more than its result does if its course is of another release. A new name for the field would have mended this one case, but no default is right for all old plans, and the next change of meaning would fail in the same way.

**The test**, `a_refresh_into_delta_that_48ea14f5_left_midway_starts_over`, starts from the folders that 48ea14f5 left. Its first fixture was held at the server's first upload, and showed nothing, since the refresh had no course yet. The present one waits for a dead worker's input.
