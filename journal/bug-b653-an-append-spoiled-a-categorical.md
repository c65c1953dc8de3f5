# B653: one appended row made an ordered categorical unreadable

**Who found it.** An independent review by a model, on the binary of 8c22211a.

**How it showed.** After the append of a row with other ordered categories, `cat`, `head` and every statement exited with 2.

**Cause.** The union of two lists of categories that have no common order succeeded, and forgot the order.

**Fix.** The table keeps its order. A result whose categories include the table's, in order, extends them. Any other has each value checked, and one that is no category fails the job with its text. See [The table owns its columns](the-table-owns-its-columns.md).

**Test.** The trial `columns-refused`.
