# B290, B291: a second model's trial of windows and printed rows

A model that had not written [windows](windows.md) compared about 1,000 statements with DuckDB: 400 from a generator of nested windows, rollups, joins and filters, 100 more on four workers of 16 MiB, and the rest by hand or from a grid of 24 types. It found two faults. Neither was in a release.

## B291: windows over long rows exceeded the memory

**Problem.** Each reader of a tape kept its last two chunks, and a chunk has at least one whole row. A function has four readers, and two more for each level of its tree. The budget counted chunks of `chunk_bytes`, so it held only for short rows. Nor did anything bound the sum of the functions' values for one row.

| Statement | Rows | `--memory` | Bound | Peak before | After |
|---|---|--:|--:|--:|--:|
| 40 `lag`s of an integer | a third have 1.9 MB | 64 MiB | 128 MiB | 172 MiB | 36 MiB |
| 20 sliding sums | the same | 64 MiB | 128 MiB | 130 MiB | 36 MiB |
| 250 `lag`s of an integer | 192 kB | 16 MiB | 80 MiB | 108 MiB | 24 MiB |

The first trials, with 12 to 30 functions, stayed within the bound, because the 64 MiB beyond `--memory` hid the excess.

| Option | Why not |
|---|---|
| One bounded cache for each tape | Each level of each tree is a tape, and the states of `max` of a text are as long as the rows. |
| A tape for each column | It would save the most reading, since `lag(id)` would not load the long text. It is a larger change, and does not help `lag` of the text itself. |
| **A row longer than a chunk is a chunk by itself, and no reader keeps it** | Chosen. |

The values of one window's functions must now fit in one row together, or the job ends with the `--memory` that would do.

**Cost.** A long row is read from scratch at each look, so several times for each function. On a busy machine those three statements took 29, 23 and 44 s, against 15, 23 and 31 s before. The error names the memory for the first row that does not fit, and a later row may need more. Two `string_agg`s of 5 MB in one group now need more than the least memory.

## B290: an `ORDER BY` in brackets was ignored

`(SELECT … ORDER BY id DESC)` printed its rows unordered, with exit code 0. Only the outermost query numbered the rows, and that was the pair of brackets. The query within them now does.

The order of a subquery or a `WITH` is still not passed on, as SQL allows and the reference says. Refusing it would refuse `FROM (… ORDER BY n LIMIT 10)`, whose rows are right.

## Differences that were left

- A Parquet list whose repeated group is named `array` or `NAME_tuple` is a list of structs here, as the format's rules say, and a list of their one field in DuckDB. A plain scan differs in the same way.
- For `RANGE 0.1 FOLLOWING` on a `DECIMAL(38, 0)`, DuckDB counts the row's peers, and lazyjoin does not.
- `row_number()` with a frame that no other function may have, such as `ROWS k PRECEDING`, is refused. c19fc0fc ignored the frame.
