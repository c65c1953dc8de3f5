# `-k^2` and `-(k^2)` in one statement had the same value

A model that reviewed the release from its manual found it. Both had one tree, and only their text told them apart. Equal trees share the first one's text, so that `GROUP BY` finds them, and so the second got the value of the first.

The parser now binds a sign more tightly than `^`, as DuckDB does, and the evaluator's special case is gone. The first statement under "Spellings" in `cli/tests/binary/queries.sql` fails on 48ea14f5.
