# A differential review of values

An independent review compared what came after release 0.1 with other programs, through the real binary.

| What | Against | How much |
|---|---|---|
| Keys of pyarrow, fastparquet, Polars and DuckDB | a join in Python | 692 pairs of types |
| Filters, and computed keys in all six kinds of join | DuckDB | 1,276 and 574 |
| Hive-style folders of four writers, and folders whose files differ | DuckDB, and the files themselves | about 90 and 180 folders |
| Delta and Iceberg, with each type as a partition and in statistics | `deltalake` and pyiceberg | 118 tables, each with several filters |
| Imported files, renamed and widened columns, deletes, deletion vectors, tags, branches and versions | those, and Spark 4.1 | about 60 tables |
| The Spark plugin's reads and writes | Spark 4.1 without it | about 190 queries |
| The plugin with retried tasks, and with a worker, one executor or two killed | the same | 12 trials |

It found [a filter on a variant](bug-new-spark-variant-filter.md), [a name mapping](bug-new-name-mapping-fits-two-columns.md), [INT96 in a table](bug-new-int96-loses-nanoseconds.md),
[folders with offsets](bug-new-folder-with-an-offset.md), [a null in a required partition](bug-new-null-in-a-required-partition.md) and [needless refusals](bug-new-ordinary-files-refused.md). For equality deletes it read the code and ran only the existing trial.

These differences were left as they are:

- With a schema of the user's own, Spark can read a `TIMESTAMP` of a legacy file as `TIMESTAMP_NTZ`, or the reverse. It then chooses the calendar by the declared type, which moves the
  year 1000 by five days. lazyjoin chooses it by the stored type, and gives the time that was written.
- With such a schema, the plugin reads a date as a `TIMESTAMP`, where Spark fails.
- On an Iceberg table that is partitioned by a float, Spark's `f > 1` leaves out the partition of NaN. lazyjoin's own command keeps it, as DuckDB and Spark's own comparison do.
- DuckDB reads the folders `k=12-01-02` and `k=0x10` as a date and a number. lazyjoin keeps them as text.

## A second review, of Delta, Iceberg, Spark and Ray

It read both adapters, the plugin's planner and writes, and the Ray package, and went where the first had not. Spark was 4.1, with Delta 4.4 and Iceberg 1.12.

| What | Against | How much |
|---|---|---|
| Inputs: widened types, swapped names, checkpoints in parts, a restore, a clone, nested defaults, and 24 random histories with equality and position deletes | Spark | 83 joins |
| The plugin's reads of those, and set operations | Spark without it | 116 queries |
| The plugin's writes: constraints, constants, overwrites, merges, branches, caches and column metadata | the same | 63 sequences, and 110 queries of their tables |
| Results in existing tables with deletes, row ids and column mapping, which Spark then pruned and changed | the same write by Spark | 103 queries |
| A write to each format, with an executor, a worker or the coordinator killed | Spark without the plugin | 8 trials |
| Ray datasets, read twice, and with 16 tasks killed part of the way through | the input | 7 reads |
| `chaos delta`, for both formats, on new seeds | their libraries | 30 rounds |

It found [a column of nulls and a missed constraint](bug-new-spark-physical-names.md) in the plugin, and [a needless refusal](bug-new-widened-partition-column.md). Reading found
[a deletion that a replacement undid](bug-new-iceberg-unmarked-removal.md), and [an intent that reached another table](bug-new-an-intent-and-another-table.md).
The first four rows were then run again, as 459 comparisons with new random histories, and showed no wrong value. Only the fix for the undone deletion came later. These differences remain:

- With an equality delete by a member of a struct, Spark kept rows that matched, and dropped some whose struct is null. In both such histories, the delete files show that lazyjoin is right.
- Iceberg's pruning loses rows with NaN or a zero of the other sign in files that Spark wrote, and did not in lazyjoin's.
- An Iceberg table that has one data file twice is refused. Spark reads it twice, and the plugin gives such a join back.
- The plugin's plain Parquet files lack the metadata of columns, such as comments.

## A third review, of histories, shapes and imports

It read the readers and writers of both formats and the mapping of columns, and wrote new generators. It ran Spark only through the existing Iceberg trial, and injected no faults.
It found [two members of one name](bug-new-members-of-one-name.md), [a column that filled two](bug-new-one-column-fills-two.md) and [a partition that overrode its file](bug-new-a-partition-overrides-its-file.md).
After those fixes it made this pass, with no cluster and on four workers of 16 MiB:

| What | Against | Comparisons |
|---|---|--:|
| Histories in which lazyjoin and `deltalake` or pyiceberg write a table in turn, with filters, versions, and changes of columns and partitions | a model, through both programs | 1,928 |
| Files of three writers, imported into Delta or Iceberg and then filtered | DuckDB | 721 |
| Selections, suffixes, computed keys, self joins, and filters on keys and partitions | DuckDB | 670 |
| Deep columns with required parts, odd names and every encoding, also appended to wider tables | a model | 706 |
| Keys and values of mixed types and writers | a model, through three readers | 1,991 |
| Large tables with hot keys | DuckDB | 133 |
| Python's `load`, `join` and `read` | a model | 294 |

None of lazyjoin's values was wrong. One comparison differed, because DuckDB reads a key of 55 digits as a double. Eight cases stopped early, since pyarrow could not read a file of its own that `export` had copied unchanged.
The pass had no import into a bucketed table, which was then a known issue. These differences were left:

- pyiceberg reads some null lists as empty ones, where its data files have nulls.
- A Delta table that was converted from files with `uint8` columns is refused.
- The types of hive-style folders are inferred, so a result that is partitioned by text such as `1`, `2` and `NULL` reads back as numbers and a null, as it does in DuckDB.

## A fourth review, of the Spark plugin and Delta's features

It read the plugin and the Python package, and ran Spark 4.3 as well as 4.1. It found [nulls that the plugin did not refuse](bug-new-spark-unchecked-nulls.md),
and [three faults with imported Iceberg files](bug-new-a-partition-overrides-its-file.md#the-attempt-to-break-it), one of which was the known issue of imported buckets. After those fixes it made this pass:

| What | Against | Comparisons |
|---|---|--:|
| Random joins that the plugin took, with seven zones, both rebase modes, ANSI mode on and off, `char`, collations, null-safe keys, NaN and both zeros | Spark 4.3 without it | 209 |
| Footers of old Sparks, names in other cases, odd folders, reused exchanges, and options of writes | Spark 4.1 without it | 99 |
| The plugin's writes of awkward partitions and constants, read in another zone | the same | 32 |
| Delta histories with widened types, deletion vectors, column mapping, generated and default columns, and both kinds of checkpoint, through the command and the plugin | Spark 4.1 | 117 |
| Iceberg tables that came from Hive, with deletes and new partitionings | the same | 72 |
| Iceberg tables of imported and appended files, filtered, and with a partition replaced | a model | 696 |
| Python's `load`, `join` and `read` | a model | 604 |

No value differed. Before the fixes it had made over 1,500 more such comparisons, and read 215 pairs of a stored and a declared type in each Spark.
Five joins in which an executor, a worker or a reader was killed gave Spark's rows. In a sixth, two executors died with both copies of some segments, and each task failed with an error that said so. These differences were left:

- Spark reads the text `__HIVE_DEFAULT_PARTITION__` back as null if it has written that as a Delta partition itself. When the plugin writes it, the text is kept.
- With a schema that declares an unsigned 32-bit column a double, Spark reads 4294967295 as -1, and the plugin as it is.
- The plugin reads some files that Spark refuses: one with both `a` and `A`, unsigned integers that fit their declared type, and nanoseconds under a declared timestamp, which it cuts to microseconds.
- Spark's own writer can fail on a partition column that has both 0.0 and -0.0, depending on the order of the rows. It does so with and without the plugin, though not on the same queries.
- In the command's filters, a float equals `0.1` as it does in DuckDB, whereas Spark compares them as doubles.

## A fifth review, of imports and equality deletes

It mended [two more faults with imported files](bug-new-a-partition-overrides-its-file.md#the-attempt-to-break-it), and two of the differences above: [the nanoseconds that were cut](bug-new-spark-cut-nanoseconds.md),
and [the write of both zeros](bug-new-spark-both-zeros.md), which could fail only with the plugin. It did not run the others again. By their descriptions, the plugin gives the value that is stored, and the command's filters are DuckDB's by design.
After the fixes to the engine it made this pass on new seeds, with no faults, and with no cluster but the plugin's:

| What | Against | Comparisons |
|---|---|--:|
| Iceberg histories with 115 equality deletes, for a partition or the table, and with position deletes, replaced partitions and filters | a model, and Spark 4.1 | 720 |
| Iceberg tables that came from Hive, with replaced partitions | Spark 4.1 | 104 |
| Iceberg tables of imported and appended files, also with NaN | a model | 468 |
| Histories in which lazyjoin and `deltalake` or pyiceberg write a table in turn | a model, through both programs | 1,061 |
| Files that were imported into Delta or Iceberg, and shapes of joins | DuckDB | 1,306 |
| Deep columns, and keys and values of mixed types and writers | a model, through three readers | 2,511 |
| The plugin's writes | Spark 4.1 without it | 30 |

None of lazyjoin's values was wrong. Two comparisons differed, because DuckDB reads a key of over 38 digits as a double. pyarrow read both results rightly.

## A sixth review, of what writers put in footers

It read the schemas, statistics and streams, and probed by hand what no generator made: indexes and dtypes of pandas, rare Arrow types, the statistics of five writers, odd folders, and Delta logs with gaps and damage.
It found [an index that was read as nulls](bug-new-a-range-index-reads-as-null.md), [false statistics](bug-new-statistics-of-fastparquet.md), [a lost time zone](bug-new-a-stream-loses-a-zone.md) and [two kinds of damage to a log](bug-new-a-damaged-delta-log.md).
It also ran 14 configurations of the earlier generators on new seeds, with no cluster and on four workers, and with no faults. It ran Spark only through the existing trial of types.

| When | Comparisons |
|---|--:|
| Before those fixes | 10,675 |
| With them, before the one for streams was narrowed | 7,330 |
| With them as they are | 4,261 |

None of lazyjoin's values was wrong. Seven comparisons differed from DuckDB in the known ways: four by an INT96 key with nanoseconds, two by a key of over 38 digits, and one by a part of a `TIMESTAMP_NS`. These differences were left:

- pandas reads a column of integers as floats if it has a null and no masked dtype. So large integers are rounded, by pandas, in a result that joins them with another file's nulls. The result's files have every digit.
- fastparquet reads a widened column of a result without its masked dtype or its time zone, and failed on some results with strings. It is not among the readers that [types.md](../docs/reference/types.md) names.
- An index of pandas that has the name of a column keeps its values and loses that name.

A fourth difference, [folders that readers skip or take for another column](bug-new-folders-that-readers-misread.md), gave wrong answers with exit code 0, and is now refused. By their descriptions, the other three change no value in a result's files.

A last pass ran seven of the generators on new seeds, with no faults. It made 6,357 comparisons with that refusal, and 6,215 more at ca16d329, some of those on four workers of 16 MiB. None of lazyjoin's values was wrong.
Eleven differed from DuckDB in the known ways: four by an INT96 key with nanoseconds, four by a key of over 38 digits, and three by the date or a part of a `TIMESTAMP_NS`.
