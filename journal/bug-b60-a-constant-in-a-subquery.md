# B60: `constant IN (subquery)` failed as a value

A model that tested SQL found it. The error was "No field named c12", or a false one about `GROUP BY`.

The subquery is grouped by its side of each equality, which was taken to be the side with no reference to the outer row. A constant has none either. The side must now read a column of the subquery.
The statement with `3 IN` in `cli/tests/binary/queries.sql` fails on 48ea14f5.
