# B648: under grouping sets, an expression was taken for a group by its spelling

An independent review by a model found it. With `ROLLUP (seen::DATE, seen)`, `date(seen)` was null in each day's subtotal, where DuckDB has the day.

**Cause.** An expression is a group if both have the same templates, and otherwise is computed from the other groups. Under a plain `GROUP BY` both ways give one value. DuckDB decides after its parser has given several spellings one form.

**The first fix** imitated that parser by a list of rewritings, from 55 pairs of spellings. It brought [B852](bug-b852-a-group-with-a-qualified-column.md) and then B964, in which a `nullif` among the groups kept an `if` from its group.
A comparison of 442 ordered pairs then found 35 more pairs that differed, in both directions: DuckDB takes `j + -(1)` for `j + -1`, and does not take `j::TEXT` for `j::VARCHAR`. No list will end.

**Fix.** The spelling can matter only if a group can be computed from other groups. There, an expression that has the group's *meaning* in another spelling is refused (`resolve/spelling.rs`).
The meaning is the evaluator's tree, with constants folded and needless casts dropped. It was the wrong rule for taking two expressions for one, since it is coarser than DuckDB's. For a doubt that is just what is needed.
A `HAVING` stays whole if it could be a group, and the bounds of a `RANGE` have templates that no user can write. A grouped expression within a subquery, and one value under two names, are refused too.

**Test.** `under_grouping_sets_no_value_depends_on_a_spelling`. Its pairs used to be answered, and must now be refused, while each spelling beside itself must give DuckDB's rows.

**Cost.** Such a statement must spell its expression alike in both places. Case, brackets, a table's name and `::` for `CAST` do not count.

**Left.** Of the 442, one pair differs. DuckDB does not take `extract(DOW FROM t)` for `extract(dow FROM t)`, and our parser keeps no trace of the case. We take it for the group, as standard SQL does ([B1004](bug-b1004-the-case-of-a-dates-part.md)). A later test found [B1005](bug-b1005-a-group-within-an-operator.md).
