# Binding a statement to its table

**The problem.** A statement's planner read its Delta or Iceberg table, and passed only the name on. The writer resolved that again, by other rules and at a later time.
So it could find no table ([B664](bug-b664-an-insert-made-a-second-table.md)) or other columns ([B663](bug-b663-a-renamed-column-was-erased.md)), and it guessed which input was the table ([B665](bug-b665-an-attached-copy-hid-a-rival.md)).

The request now has a *binding*: the table's identity and version, and a hash of what each column's name stands for. The writer checks it before any work. From there to the commit, the adapters already watched the table.

| Option | Verdict |
|---|---|
| Compare with the definition at the version that was read | It serves Delta. In Iceberg a change of columns makes no version. |
| A hash of the columns in every `Origin` | Any added column would then refuse a `--replace` from a table that was attached earlier, which is right today. It also changes manifests. |
| Make an `INSERT`'s target one of its inputs | Inputs are in the fingerprint that tells a repeat from another job, so repeats across the upgrade would be refused. |
| A hash of the schema's bytes | A comment or a name mapping would fail a statement, and those bytes come partly from JSON whose order we do not control. |
| The whole schema in the request | Ended jobs are kept, within a budget that would not count it. |
| **Identity, version and a hash of names, physical names and field ids** | Chosen. Types are left out, since a table can only widen them without changing its rows. |

A join that replaces rows from its own table has no binding, but the leader has its inputs' columns. Each of those must still be the same column, and no column with a default may have been added.

**What it costs.** One stored field with a default, `JobRequest::binding`, and no request to a store. A statement now exits with 1 if a column is added while it is planned, as it did already if that happened while it ran.
The messages about a job's table carry the schemas of its Delta and Iceberg inputs.
