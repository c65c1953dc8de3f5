# The table owns its columns

**Problem.** Nine bugs of edits (B637 to B640, B647, B653 to B656) had one cause. The table's next column was `unify(table, result)`, which is the rule for two peer files of a folder: it keeps what both say.
A result that a statement has computed says little, so one changed row took a zone, a marker or an order from the whole table. B520 had mended one of these with a special case.

**Rule.** A column may come to allow nulls and gain categories, and is otherwise left as it is. New values are converted to it or refused, and no other value is touched.

## Where it lives

- `rows/schema/assignment.rs` says what one column becomes. Appends use it through `Fitting`, and statements through a choice that *assigns* (`rows/steps/choice.rs`).
- The conversion is the one that Delta and Iceberg already had (`Conformer`). It gained durations, nulls of no type, and a *domain*: what an Arrow hint rules out although Parquet could hold it. Those are a new ordered category, a list of another fixed size, and digits below an INT96's unit.
- The statement's own cast, which is DuckDB's and may round, is one function for `INSERT`, `UPDATE` and `MERGE` (`sql/resolve/assignment.rs`). There were two, which disagreed on `CHAR` and on nulls.

## Keeping an `UPDATE`'s other values

| Option | Verdict |
|---|---|
| Compute INT96 in nanoseconds | 64 bits of those end in 2262, and the next type that is not computed exactly would be the next bug. |
| Cast the new value to the stored type, then choose | SQL has no name for an INT96, a categorical or a `CHAR` in a struct. |
| Write the untouched rows in a stage of their own | Two results and twice the files for each statement. It would not help `MERGE`, where one `WHEN` sets a column and another does not. |
| **A choice that has the type of its first column, and converts only the rows that take another** | Chosen. Old values are never operands. |

## New categories

A statement's text has no list of categories, and the writer needs one.

| Option | Verdict |
|---|---|
| Forget the table's list | Unused categories and their order are lost, and the codes widen to 32 bits, for an `INSERT` of a value that was already there. |
| Keep the list, and let readers append what they meet | Batches then have different dictionaries, and the codes must still widen, just in case. |
| **Holders report the values as they write the files** | Chosen. The list grows by exactly those. Beyond 32 KiB it is forgotten, as for any table. |

## Wrong guesses

- Taking pandas' masked dtype from any result changed `int64` to `Int64` at each `UPDATE`. Its last stage is a full join, which marks every column so. Only an append passes it on now.
- A first version scaled durations in the planner too. It never ran for a computed one, whose type is already a bare integer there.
- Typing every `NULL` by a cast failed for bytes of a fixed length. A null now keeps its lack of a type.

## Cost

- A result whose columns differ from the table's in any way that a reader sees is written twice, where before only another Parquet type did that. That includes an `INSERT` into a table with a zone, a categorical or `large_string`, and an `INSERT` with a column of `NULL`. An `UPDATE` already has the table's columns, unless it sets an unordered categorical from text. None of this was timed.
- The answer to a recut has one more field. Nothing stored has changed.
- An append that brings a new ordered category, or a list of another size, now exits with 2.
