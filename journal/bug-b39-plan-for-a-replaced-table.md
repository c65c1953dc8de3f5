# B39: a statement ran its plan on the table that had replaced its input

**Found by** a model that recorded clients' requests. A column changed from `INTEGER` to `DECIMAL` while a `UNION ALL` started, and 10.25 came out as 10.

**Cause.** The client compiles casts and lists of columns from the schema that it has fetched. The request named only the table.

**Fix.** The request [names the versions](input-versions.md) for which it was compiled, also for lookups and dry runs. If one is gone, the leader refuses,
and the command reads that table again and compiles anew. It keeps its listings. After one stall timeout of such refusals it exits with 1.

**Cost.** None unless a table is replaced. Then there is one request for each input, and another compilation. A table that is always replaced
faster than a statement can be planned now fails that statement.

**Test.** `a_statement_is_planned_again_for_a_table_that_was_replaced_meanwhile`, in `cli/tests/binary/input_versions.rs`, fails on 48ea14f5.
