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
A table with such a key is therefore mended only once its command selects `nullif(k, '')`.
