# A join committed rows that a Delta table's rules forbid

**Found by** a model that tested the connectors, which gave the same rows to Spark and to a join. Spark refused a null `STRUCT<x NOT NULL>`, and a generated `id / s` with a zero.
The join committed both, and Spark's next `UPDATE` of the first table failed.

**Cause.** We enforced `NOT NULL` as Parquet and Iceberg mean it, only where the struct is present. Delta tests `s.x IS NOT NULL`, which a null struct fails.
A division was translated with `nullif(divisor, 0)`, which is Spark's meaning only with its ANSI mode off.

**Fix.** Each struct that has such a member, at any depth outside lists and maps, gets a check that it is not null. A division of a number by zero fails the row.
The table does not say which mode its writers use. Failing is the default since Spark 4, and it can never store a row that one of them rejects.
Tables that a join creates have only nullable columns, so they are not affected.

**Cost.** One test for null for each such struct and row. `deltalake` accepts such a null struct, and a join into its tables no longer does.

**Test.** `a_null_struct_with_a_required_member_and_a_division_by_zero_are_refused_as_in_spark` in `cli/tests/binary/writing.rs`. The case `fitting_a_table` expected such a null struct to be written, and now has a value there.

## Two more forms

A model that tested this fix found both by giving the same rows to Spark. Its controls, a divisor of 2 and a `CHAR` of full length, held.

**A remainder by zero.** Only `/` was guarded. For doubles, `x % 0` gave NaN, which passed `CHECK (x % z > 0)`. Now `%`, `mod` and `pmod` share the guard of a division.
The test is `a_remainder_by_zero_is_refused_as_in_spark`.

**A check of a `CHAR` is no bug.** Spark's `INSERT` checks the value before it is padded, and we check it afterwards. We gave `'ab'` to a `CHAR(5)` under six constraints, with Spark 4.1.4 and Delta 4.4.1.

| Constraint | Spark inserts `'ab'` | Spark inserts it padded | Spark updates another column of such a row | A join |
|---|---|---|---|---|
| `length(c) = 5`, `c = 'ab'`, `c = 'ab   '`, `c IN ('ab', 'cd')` | refused | accepted | accepted | accepted |
| `length(c) = 2`, `c LIKE 'ab'` | accepted | refused | **refused** | refused |

Every reader gets the padded value, and a constraint must be true of the table's rows. So it is Spark's `INSERT` that errs: it refuses `'ab'` under `c = 'ab'`, and stores rows on which its own `UPDATE` fails.
To copy it would bring this very bug back. The expected failure demanded that, and is replaced by `a_check_sees_a_char_with_its_padding_as_readers_do`, which pins four of these verdicts.
A model that reviewed it repeated two of the cases with Spark, and agreed with the verdict and with the reversal of the test.

The same model saw that `fitting_a_table` no longer sent a null struct through the fit. It now has one with a nullable member.
