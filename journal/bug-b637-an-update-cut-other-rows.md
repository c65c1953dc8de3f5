# B637: an `UPDATE` cut the nanoseconds off other rows

**Who found it.** An independent review by a model, on the binary of 8c22211a.

**How it showed.** `UPDATE t SET seen = … WHERE id = 0` reported one changed row, and 998 of the other 999 lost their nanoseconds. The column was an INT96.

**Cause.** The last stage chose between the old and the new value with a `CASE`. Where the two were stored differently it computed that, and an INT96 is computed in microseconds. `MERGE` had a second such `CASE`, which cut a matched row's value if another `WHEN` set that column.

**Fix.** Both now choose among stored values, and only the new one is converted. [The table owns its columns](the-table-owns-its-columns.md) has the design and its cost.

**Test.** The trials `columns-edits` and `columns-computed`.
