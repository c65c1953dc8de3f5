# An empty string in a Delta partition column became null

**Found by** a model that listed the project's promises. A column must read back as it was in its input, or the join must be refused. Here the join exited with 0 and a warning.
With `--replace-partitions`, such a row also replaced the rows of the null partition.

**Cause.** Delta's readers take an empty partition value for null, whatever the column's type, so the log has no way to state it.

**Fix.** The join now fails with exit code 2 before it commits, as it does for any other value that would change. Whoever wants the null asks for it with `nullif` in `--select`.
That also removed a special case: a table's rules no longer have to treat an empty partition value as null.

The check is made on the finished files. A rule for each row would fail sooner, but every partitioned join would pay for it, and the layout of jobs that are running at an upgrade would change.

**Cost.** A join that relied on the null now fails, after its work is done.

**Test.** `partition_values_of_every_type_read_back_and_match_another_writers` in `cli/tests/binary/writing.rs`, which expected the warning before.

## A table that 48ea14f5 refreshed with such a key

It may [lack a row](bug-b45-an-altered-key.md), and its next refresh is refused, so the same command does not mend it. We kept that. `--replace` is refused too, and a refresh that stored the null would again change a value that no full join does.
Letting both store it in such tables would keep this bug there for good.

We had 48ea14f5 leave such a table, and ran two more nights, each as a refresh and as `--replace` into a copy.

| The command | 48ea14f5 | Now |
|---|---|---|
| unchanged | both exit with 0, with 809 and 810 rows | both exit with 2, and change nothing |
| with the `nullif` that the error names | DuckDB's rows | DuckDB's rows |
| unchanged, once the input has no empty key | DuckDB's rows | DuckDB's rows |

### Why the unchanged command has no right result

The join has a row whose `k` is the empty string, and the table is partitioned by `k`. A Delta reader takes `k` from the log alone, where the empty string means null.
We tried the one other place for it: with `""` in the log and `k = ""` stored in the data file too, `deltalake` 1.7.0 still read null. So a commit can only

- leave the row out, which is B45 again;
- store another value, which is this bug, and which 48ea14f5 did with a warning;
- or stop partitioning the table by `k`, which the command did not ask for.

None leaves the join's rows in the table that was asked for. The refusal changes nothing, and names the remedy.

The tests are `an_empty_partition_key_is_refused_as_in_a_full_join_and_either_remedy_mends_its_table`, which starts from a table that 48ea14f5 really left a row short,
and `a_row_that_loses_its_partners_stays_though_its_empty_key_is_stored_as_null`, in `cli/tests/binary/refresh_keys.rs`.
