# Variants that each file shreds in its own way

Spark and DuckDB choose a variant's shredding for each file. A folder's schemas were merged like structs, so a field that one file lacked became an optional group, which Spark
rejects with `MALFORMED_VARIANT`, and an integer in one file beside a double in another became a double. Delta tables refused any shredded variant.

| Option | Why or why not |
|---|---|
| The union of the shreddings | A field that one file keeps in `value` would have to be moved to the typed column, so values must be parsed anyway. The result grows with every file's fields. |
| Always unshred | A folder that shreds alike already came through without decoding, and keeps its typed columns for later readers. |
| **Unshred where files differ, and for declared schemas** | The table's type is then the plain variant, whatever files come later. |

The work is one more kind of column reader (`input/unshred.rs`), so joins, filters and `export` all get it. `metadata` passes through as an ordinary leaf, because the specification makes it name the
shredded fields too. Spark and DuckDB both do so. Pieces of `value` are copied and not decoded.

## Libraries

`parquet-variant-compute` has `unshred_variant`, but it takes Arrow arrays. The scan has levels and values, and building arrays from them is the larger half of the work. It and
the builders of `parquet-variant` also pass dates and times through `chrono`, and fail beyond its range. So `parquet-variant` only parses metadata and partly shredded objects,
and validates results in the tests. Writing the two containers took 40 lines.

## What was learnt

- Spark 4.1 shreds variants at the top and in structs, but not in lists or maps. DuckDB writes variants only at the top. The test of lists therefore writes levels by hand.
- The binary encoding has a decimal's scale and not its precision. DuckDB's `variant_typeof` gives `DECIMAL(4, 1)` for a shredded -1.5, and `DECIMAL(2, 1)` for the same value unshredded.
- Two files of 20,000 objects with 250 shredded fields each came through with `--memory 16MiB` in 47 MiB of private memory. Speed was not measured on a release build.
- A cluster may hold a table that was attached with the merged schema. Its variants become plain when that schema is decoded, so it needs no new `attach`.
