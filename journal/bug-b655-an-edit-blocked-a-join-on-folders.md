# B655: after an edit, folders such as `month=01` no longer joined with integers

**Who found it.** An independent review by a model, on the binary of 8c22211a.

**How it showed.** The join exited with 0, and after one `DELETE` with 2.

**Cause.** The union of two columns dropped the mark that says that all of a text column's folders are numbers.

**Fix.** The table keeps the mark, until an edit adds a folder that is no number. See [The table owns its columns](the-table-owns-its-columns.md).

**Test.** The trial `columns-metadata`.
