# B657: `AND` did not guard a JSON field across tables

An independent review by a model found it. `WHERE format = 'json' AND payload ->> 'parcel' = '1'` failed on a row of plain text if `format` was in a joined table.

**Cause.** The planner listed the operators that can fail, and JSON, time zones and several overflows had come since.

**Fix.** It lists those that cannot (`resolve/failing.rs`), so a new one is guarded by default.

**Tests.** `another_table_guards_every_operator_that_can_fail`, and `a_condition_on_another_table_guards_a_field_of_json`.

**Cost.** These operators now have the plans that a cast has. A join by an `OR` that has one outside its keys, such as `abs` of an integer, tests every pair. For keys, see [B854](bug-b854-an-or-lost-its-keys.md).
