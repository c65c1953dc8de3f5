# One evaluator, and computed columns

## The problem

Filters and keys had a small evaluator with DuckDB's meanings, about twenty functions, and one wide type for each family. A query needs
computed columns, so a value's type is now stored, and it needs the functions of a nightly pipeline. A join that computes nothing must cost no more.

## Rows between steps are row numbers

The joiner hands the writer a list of row numbers for each side, and no values. Making Arrow batches of those would copy every column, lose the
runs that make the small side cheap to write, and lose the types that Arrow cannot express. So a step takes and yields the same lists. A filter
shortens them, and a projection adds a column with a list of its own. Only operands are gathered into arrays, 4,096 rows at a time.

Steps that work row by row share an eighth of the task's memory. Binding gives each expression a bound on its value, so many bytes plus so many copies of
the row's text, and that says how many rows a projection takes at once. This is why the length in `lpad` or `repeat` must be a literal.

A refresh needs each written row's class. It travels as one more leaf after the last column, and is summed at the writer, after any filter.

## How much of DataFusion

| Option | Outcome |
|---|---|
| Its planner's coercions and types | Not built. They are not DuckDB's: `/` of integers truncates, and decimals get other precisions. |
| Its physical expressions for `AND`, `OR`, `CASE` and arithmetic | Not built, by reasoning and not by a trial. Whether its `AND` skips rows depends on how many of the batch pass, so whether a row fails would depend on its batch. It has no cancellation between operations. Arithmetic calls the same Arrow kernels that we do. |
| Its scalar functions, under our binder and our walk of the tree | Chosen, for about forty functions of text, numbers and hashes. |

We wrote a kernel where DuckDB differs: letter cases, `substring`, `split_part`, rounding, regular expressions (RE2's ASCII classes, compiled once and within a
limit), casts to text, and all of dates (infinities, distant years, result types, format codes).

## Two types for each expression

Each node has DuckDB's type, but is computed in the widest type of its family, and only the final value is checked against its type. Checking every node
would have matched DuckDB's overflow errors too, but would have made filters fail that the last release runs. This way no value differs, and some errors do not occur.

DuckDB's rules were found by asking it. An integer literal takes its neighbour's type if it fits, but stops being a literal once it has met anything, and `CASE`
begins with its `ELSE`. `TINYINT + UTINYINT` is a `BIGINT`, though `coalesce` of the two is a `SMALLINT`. A product of short decimals stays at 18 digits.

## What the comparison with DuckDB found

`rows/tests/rows/expressions.rs` fills about 200 forms at random, and compares types and values on 80 rows of awkward values. Twenty seeds found:

- **A NaN's sign depended on the row's place in its batch**, probably because the vectorised part of a loop and its tail take operands in different orders. Two scans of one
  split could then have had different checksums. A computed float now has one NaN.
- DataFusion's `lpad` panics on a negative length.
- DuckDB writes some `FLOAT`s with their shortest digits and others with all, and its `cbrt` differs from Rust's in the last bit. Its `least` of intervals disagrees with its own `<`. Those three are refused.
- Rust rounds a tie between two shortest forms of a double up, and DuckDB to even.
- With a zone, DuckDB counts months backwards in `date_sub`, miscounts years BC, and takes differences in milliseconds. We follow only the first.
- DuckDB skips a whole call if one argument is a constant null, so a bad value in another does not fail. Here it does. The test runs one seed, and
  other seeds still report this, and years BC that are computed and not stored.

A test through the command found that the parser read `if(id = 5, ...)` as a named argument.

`exp`, `ln`, `pow` and the trigonometric functions come from the system's library. Workers with different libraries may differ in a last bit. That was not tried.

## Speed

8 million scans and 800,000 parcels, in one process with two threads, through `join --select`. The figures are CPU seconds, as the median and range of five runs in turns.
The machine's load was 50 to 150 on 32 cores, so only the figures in one row can be compared.

| What | Without | With |
|---|--:|--:|
| A `CASE`, a difference in hours and a cast, against selecting their three operands | 4.08 (3.65–4.28) | 4.66 (4.15–5.06) |
| The same, in an earlier series | 3.14 (2.77–3.73) | 4.07 (3.25–4.42) |
| The same, against the join of all columns | 5.82 (5.63–6.09) | 4.66 (4.15–5.06) |
| Once for each small-side row: `sha256(address)`, against a form that also reads the big side | 5.42 (5.19–5.71) | 4.09 (4.02–4.21) |
| Once for each dictionary value in the scan: `lower(event_type) LIKE '%eld'` | 2.18 (2.08–2.24) | 1.02 (0.87–1.12) |
| A `CASE` of literals as codes, against the same within a `coalesce` | 4.05 (3.60–4.20) | 3.84 (3.66–3.95) |
| A filter of four tests, before and after this evaluator | 1.82 (1.75–2.16) | 1.63 (1.34–1.77) |
| The key `upper(trim(tracking_no))`, likewise | 2.10 (1.82–2.41) | 2.03 (1.85–2.12) |

The last three rows are within the noise. In a profile of the first, gathering and evaluating take about 3%. The rest is probably the writer, which now has a double with no pattern to compress.

Evaluating on the small side's whole batch, or on a whole dictionary, would be simpler, but a cast could then fail on a row that is not in the result.
So `Repeats` looks only at the selected rows, with a direct-mapped cache on the row's number or the string's place. One mechanism then covers runs, lookups and dictionaries.

## Bounds

`rpad('', 400000, 'x')` makes a long literal of twenty bytes, and a list may have 50,000 columns. So lists have a limit of their own, besides that of each expression.

A step that builds a long value waits for its turn among oversized rows. The emitter used to exclude merges around its call to the writer, and the holder of the turn may be waiting
to do the same. That deadlock was found by reading. With steps, merges are now excluded only around the writer itself.

## `--select`

A column may be called `size (cm` or `a+b`, and only the tables can tell a name from SQL. So the client still cuts the list at every comma, and resolving joins the pieces again, from one that is
no name up to where its brackets and quotes close.
