# B639: an edit made plain text of a `CHAR`

**Who found it.** An independent review by a model, on the binary of 8c22211a.

**How it showed.** After an `UPDATE` of another column, `code = 'ab'` found 0 rows for 100, and a `DELETE` with that filter removed none.

**Cause.** The table's new column was the union of its old one and the result's, which drops a marker that only one has. [B520](bug-b520-an-append-ends-a-char.md) had mended that one case, by a test for the marker.

**Fix.** That test is deleted, since the table now keeps its column whatever the result has. It also covers the other direction, in which a result's marker reached a file of a table that had none. See [The table owns its columns](the-table-owns-its-columns.md).

**Test.** The trials `columns-metadata` and `appends-chars`.
