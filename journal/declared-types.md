# Where a declared type changes what a value means

[`CHAR`](char-padding.md) and [variants](shredded-variants.md) were wrong because something outside the Parquet type said how to read a value. This is the search for
the rest of that kind: through Spark's column metadata, Delta's and Iceberg's types, and Arrow's. Spark was 4.1, with Delta 4.4 and Iceberg 1.12.

| What | How it was checked | Outcome |
|---|---|---|
| `EXISTS_DEFAULT`, from `ADD COLUMN ... DEFAULT` on a Parquet table | Spark | **Was wrong:** null in older files, where Spark reads the default, even from the bare folder with `mergeSchema`. |
| Spark intervals, durations and extension types over integers, in filters and computed keys | Spark's files | **Was wrong:** one month equalled one microsecond. Only keys of two plain columns had checked their units. |
| `char(5)` as the type itself, under `preserveCharVarcharTypeInfo` | Spark | **Was wrong,** like the marker. |
| `VARCHAR(n)`; `CHAR` in Iceberg; defaults in Delta | Spark | Nothing changes on reading. |
| Collations, at the top and in structs | Spark's Parquet, and a Delta log edited by hand | Refused in keys and filters. |
| Delta columns widened from float and integer, also as partitions | Spark | The same values. Spark's `f > 0.1` misses a widened float 0.1, which it reads as 0.10000000149. lazyjoin finds it. |
| Iceberg's variants | Spark | The same values. |
| Zones, calendars, UUIDs, fixed binary, geometries | reading, and [earlier comparisons](differential-review.md) | Converted, or refused as keys of different types. |
| Arrow's `bool8` and JSON | reading | Left alone: they are compared as the stored integer and text. |

## Defaults

The footer has the default as SQL. Spark folds it, but I wrongly expected a bare literal: `-7` in a `bigint` column is `CAST(-7 AS BIGINT)`. The engine's own expressions have DuckDB's meaning, and cannot
read `1Y` or Spark's escapes. So the literal is cut out and given to the parser of partition values. Anything else is refused when a file needs it. That includes
`TIMESTAMP '...'`, which Spark stores with no zone, and reads in the zone of each session.

## Units

Converting them would have changed the meaning of `span > 5`, which works today and agrees with DuckDB. So a column stays a bare integer that remembers its unit, and two different units in one operation are refused.
Multiplying, dividing or casting forgets the unit, which is how a user converts.

## A stale marker

After `ADD COLUMN s.z FIRST` or `DROP COLUMN s.z`, Delta leaves the struct's `CHAR` marker as it was. Spark then returns members under the wrong names, or fails with an index out of bounds.
lazyjoin goes by position as Spark does if the counts of members agree, and otherwise by name.
