# `SELECT E'x'` gave the column `e`

A model that reviewed the release from its manual found it. The tokenizer did not know such strings, so the parser saw a name and an alias.

They are now read. The tokenizer would also turn `\u0041` into `A`, where DuckDB 2.0.1 gives `u0041`. A token does not keep its spelling, so a text that has both such a string and a `\u` anywhere is refused.
The second statement under "Spellings" in `cli/tests/binary/queries.sql` fails on 48ea14f5.
