# B175: `sql` refused a full join `USING` a struct or a list

A model that tested upgrades saw `FULL JOIN b USING (st) WHERE st.a > 5` exit with 2, and the filter was blamed. In fact every such join was refused, with a message about a column "that allows only IS NULL". `join` ran it.

The merged key is a `coalesce`, and no expression yields a nested value.

| Option | Verdict |
|---|---|
| Rewrite `st.a` as `coalesce(l.st.a, r.st.a)` | `SELECT *`, groups and later joins would still be refused. |
| Take the merged key from the join itself, as `join` does | A chain of full joins merges more than two columns. |
| **A projection chooses it leaf by leaf** | Chosen. It already did so for flat keys, to keep their zones. |

The resolver makes the key a column that nothing may copy into an expression. A member may be required in one table and optional in the other, so its entries may get new levels (`schema/recoding.rs`).
The two keys need the same types, as in `join`.

**Cost.** A filter on that key is tested after the join, and skips no files.

`a_full_join_merges_nested_keys` fails without the fix.
