# B62: `sql` refused `INTERVAL (n) DAY`

A model that tested queries found it. The resolver replaced `(n)` by a hole, and a bare column is filled in with no brackets, which this syntax needs.
The brackets now stay in the template. The statement with `INTERVAL (j) DAY` in `cli/tests/binary/queries.sql` fails on 48ea14f5.
