# B872: the fix of B673 broke models that had worked

**Found by** a model that tested the fixes of the dbt adapter, before their release. It built 56 models and snapshots with the earlier adapter, and ran their second night with each. Eight failed only with the new one.

| A model with | Failed since |
|---|---|
| `extract(day FROM s.times.seen)` or `IS DISTINCT FROM s.times.seen` | What followed `FROM` was taken for a schema and a table. |
| both `{{ this }}.id` and `loads.id`, even in an ephemeral model | The first has the table renamed to one word, which the second did not follow. |
| an apostrophe in `E'…'` or in a nested comment | The rest was taken for text, so no `main.NAME` in it was mapped to its table. |

**Fix.** Only a name of two parts is taken for a table. A table's short name follows the renaming if nothing else in the statement has that name. The adapter knows `E'…'`, `$$…$$`, and comments eight deep.

**What remains.** The adapter reads names without a grammar, and so knows no scopes. A statement that qualifies columns both ways, and also has a CTE, an alias or a column of the table's name, can still fail.

**Test.** `test_names_are_told_from_values_texts_and_comments`.
