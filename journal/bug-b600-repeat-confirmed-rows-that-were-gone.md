# B600: a repeated append exited with 0, and its rows were not in the table

**Found by** an independent review by a model. An append, `INSERT` or `DELETE` committed. The table was then replaced, or dropped and made again, or `recover --choose` kept the version before. The repeat said `committed`.

**Cause.** Nothing recorded which versions build on which. So that later appends should not count against an earlier one, the check passed any table of that name.

**Fix.** The repeat succeeds exactly if the table's [lineage](lineage.md) lists the job. A `--replace` that reads its own table, such as a compaction, hands the list on, since advice to take a new id would double the rows.

**Cost.** A list in each version and manifest. The repeat of a generated id exits with 2 once 1,000 later jobs with generated ids have changed its table.

**Test.** `the_repeat_of_an_edit_succeeds_exactly_while_its_table_has_it` in `end-to-end/tests/binary/lineage.rs`, the simulator's `HISTORY_SEEDS`, and `client/recovery/histories.rs`.
