# B665: an attached copy of its table hid a rival's commit from a `MERGE`

**Found by** an independent review by a model, at 8c22211a.

**How it showed.** Two `MERGE`s added one key, and both exited with 0. One also read its table by an attached name, which was attached again while it was planned.

**Cause.** The writer counted changes from the newest version that any input had, though the rows were marked in an older one.

**Fix.** For a rewrite, only the version in its [binding](binding-a-statement-to-its-table.md) counts, in both formats.

**Test.** The case `a_merge_that_also_reads_its_table_by_an_attached_name_sees_a_rivals_commit`.

**Cost.** None.
