# B64: `QUALIFY` on a plain column was refused

A model that ran statements from public reports found it. The error said that there was no window function, though the `SELECT` list had one. DataFusion looks for one only in the clause itself.

The resolver now adds a conjunct that is always true, and that has the list's window as its operand. The statement with `QUALIFY j = 1` in `cli/tests/binary/queries.sql` fails on 48ea14f5.
