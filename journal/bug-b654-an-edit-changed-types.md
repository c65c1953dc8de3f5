# B654: an edit changed a column's zone, and made plain text of a categorical

**Who found it.** An independent review by a model, on the binary of 8c22211a.

**How it showed.** After a change of one row, `timestamp[us, tz=Europe/Oslo]` was in UTC for all rows, a categorical was text, and a list of a fixed size was a plain one.

**Cause.** The table's new column was the union of its old one and the result's, which keeps only what both say.

**Fix.** The table keeps its column, and new files are written with it. See [The table owns its columns](the-table-owns-its-columns.md).

**Test.** The trials `columns-edits` and `columns-computed`.
