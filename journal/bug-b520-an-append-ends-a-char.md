# B520: an append made plain text of a `CHAR` column

**Problem.** A cluster table was copied from a Delta table of Spark's, with a `CHAR(3)` column. `WHERE c = 'a'` found three rows. After `INSERT INTO t (id, c) VALUES (200, 'n')` it found none.
The table also took values that were too long.

**How it was found.** `UPDATE … SET c = 'z'` was refused for any `CHAR` column. The cure for that leaves the padding to the table's writer, which was right for Delta. A check of the same statement on a cluster table showed an unpadded value.

**Cause.** An append takes a result's files as they are if their columns can be unified with the table's. That rule comes from folders, where two files with different markers give plain text. So the append dropped the table's marker, and the padding of its earlier rows began to count.

| Option | Verdict |
|---|---|
| Refuse such an append | An `INSERT` of a literal is ordinary. |
| Keep the marker, and take the files as they are | Scans pad, but a value that is too long would stay. |
| **Convert the column unless it has the same marker** | It is the path of any other differing type, and pads and measures as for Delta. The new rows are written twice. |

Collations were already compared. The trial `appends-chars` fails without the fix. No release had appends to the cluster's tables.
