# New: an Iceberg partition's value replaced the values in its files

## How it showed

An independent review compared random histories of Iceberg tables with pyiceberg 0.12, and then tried related cases by hand. In each of these the join exited with 0, and pyiceberg read the true values:

- A table was partitioned by a double, and pyiceberg deleted a row. lazyjoin then read 0.1 as 0.10000000149011612.
- `add_files` imported a file whose partition column had one value and some nulls. lazyjoin gave every row that value.
- It imported a file with no statistics. lazyjoin gave every row a null.

## The cause

The column of an identity partition was taken from the manifest, as Spark takes it, and never from the file. Iceberg's specification asks for that only if the file lacks the column.
pyiceberg reads a manifest's doubles as floats, and writes them back so. Its `add_files` takes a partition from the footer's minimum and maximum, which leave out nulls and NaN.

## The fix

The manifest's value is used only if the file has no size for the column, or its null count agrees with that value and it is not a float (`storage/iceberg/input.rs`).
Pruning allows for the rounding of a double, and `--replace-partitions` finds a rounded partition by its file's bounds, so that the old rows do not stay beside the new ones.

A filter missed the same rows: `depot IS NULL` left out a file that `add_files` had put in the partition `OSL`, as it does in pyiceberg. So a partition no longer proves that a stored column has no null or NaN,
and the null partition proves nothing of it (`storage/iceberg/ranges.rs`). The file's own statistics decide.

`add_files` refuses to find a bucket from statistics, and gives a file that has none the null bucket. A first fix distrusted every null bucket, and so opened files that the Iceberg trial demands to be pruned.
Now the file's counts decide. If it has none, the null bucket is trusted only if [the commit that added the file also wrote it](#a-folder-proves-nothing).
A name mapping does not tell the two apart: `add_files` always adds one, but so does SeaweedFS's catalog, and the trial failed with that rule too.

`--replace-partitions` is refused, in a table with a name mapping, if it would delete or keep a file whose counts leave it open that it was imported with rows of other partitions (`write/conflicts.rs`).
pyiceberg counts no NaN, so a file that is listed under a float is in doubt too, unless its commit wrote it. It is refused only if that partition or the one of NaN is replaced.

## The test

`a_double_that_a_manifest_has_rounded_is_read_filtered_and_replaced_by_its_true_value` and `an_imported_file_keeps_the_values_that_its_partition_leaves_out`, which fail without the fix.
The review added `a_filter_finds_the_rows_of_a_file_that_was_imported_into_the_wrong_bucket`, `a_partition_is_not_replaced_if_an_imported_file_has_its_rows_among_others` and
`a_file_that_lacks_its_partition_column_gets_it_although_its_entry_counts_the_values`.

## What it cost

The statistics of identity columns are decoded from each manifest, and such a column is read from the file in the cases above. There only comparisons prune files by it, and not any expression.
A filter for nulls opens every manifest, and any filter opens those that have a null partition of its column.
In a table with a name mapping, `--replace-partitions` reads those manifests too, and every one if it replaces a null partition. A file with no metrics that is in a null partition, and was not written by its commit, is not pruned by that column, and can have such a replacement refused. So can an imported file in a partition of a float, although it has no NaN. None of this was measured.
On such a table the command now differs from Spark. The Spark plugin's lists of files are unchanged. No format or message changed.

## The attempt to break it

An independent review had Spark 4.1 import Hive tables whose files lack the partition column, for eight types and three modes of metrics, and then delete, update, change the partitioning, rename and widen the column, and rewrite the manifests.
With tables that Spark wrote itself, all 64 joins of the command gave Spark's rows, and so did the 8 that the plugin took. It leaves imported tables to Spark. Equality deletes ran only in the existing trial.
It broke the fix in three ways, which are mended above:

- **The fix brought a new wrong value.** A count of values was taken as proof that a file stores the column. An entry may count those of a column that the file lacks, which then read as null. Only a size proves it now. That entry was made by hand.
- **The null bucket** lost rows under a filter, also when the file had statistics and the table kept only counts or no metrics, and when its manifest had other buckets too.
- **`--replace-partitions`** deleted an imported file's rows of other partitions, or kept its old rows beside the new ones.

In Delta the log's value is the column's by the protocol. A plain file that stores a folder's column keeps its own values, and the plugin gives the folder's, as Spark does. The one changed test only gained filters.

A second independent review replaced 16 partitions of tables that Spark had imported from Hive, and 69 of tables that Spark had written, with or without a name mapping, under four modes of metrics and with deletes. None was refused, and the rows were right.
In pyiceberg's tables of imported and appended files, only those with an import were refused: 53 of 78 in all, since that call puts every file in the null partition if the table keeps no bounds. It mended two faults:

- **A NaN that was listed under a number** was deleted with that number's partition, or stayed beside the new rows of its own. See `a_partition_is_not_replaced_if_an_imported_file_may_have_nan_among_its_numbers`.
- **The trust in the null folder brought a new wrong answer.** The text `null` has that folder too, so a filter missed such a file if it was imported into a table with no metrics. The folder now proves nothing to a filter on text,
  unless it is a bucket's, and nothing to a replacement unless it is inside the table. See `an_imported_file_in_a_folder_for_null_may_have_that_word_as_text`.

Both tests fail without their fixes. The test of the null bucket, which had been expected to fail, demands more than it did.

A third independent review filtered small tables of imported and appended files, and replaced their partitions. They had NaN, nulls and the text `null`, three modes of metrics, and files inside and outside the table's folder.
Two of 384 comparisons with a model were wrong: **a filter still trusted a folder such as `rate=null` outside the table,** and missed the numbers of a file that was imported from it with no metrics.
In a table with a name mapping, that folder now counts only inside the table, for filters and equality deletes as for replacements. See `a_filter_finds_the_numbers_of_a_file_that_was_imported_from_a_folder_for_null`.
Then all of 396 comparisons were right. 58 replacements were made, and 140 were refused, none of them in a table without an import.
A file that is put by hand into a partition's folder inside the table, and then imported, is still taken for one that the table's writers made. That was not run.

A fourth independent review ran it, with a null and a number in one file and no metrics. **A filter missed the number, and a replacement of the null partition deleted it,** under an identity, a truncation and a bucket.
In a table with a name mapping, only a bucket's folder now counts. See `a_number_that_was_put_into_a_tables_own_folder_for_null_is_found_and_not_replaced`, whose steps gave those wrong results before the fix.
It costs this in such a table: a file with no counts in any other null partition is opened by a filter on that column, and has `--replace-partitions` refused, even if the table's own writer made it. After a join of the table into itself with `--replace`, the replacement was made.
The Iceberg trial passes unchanged. The third review changed no existing test, and neither did this one. A fifth read this last change, and found that it only trusts fewer folders.

## A folder proves nothing

Until then a file was taken for the table's own if it lay in the right folder, and each review had narrowed which folders count. Two cases were left, with a file that is put there by hand and then imported.
With no metrics in the null bucket's folder, a filter missed its rows and a replacement deleted them. With a NaN in a float's folder, a replacement deleted the NaN.

Such a table is corrupt by Iceberg's specification, which demands that every row of a file has the partition that its entry states. pyiceberg itself misses such a row under `rate = 3` and `rate is not null`. But its `add_files` makes the table without an error, so lazyjoin must not trust it.

**No folder counts any more.** If the counts leave a partition in doubt, a filter opens the file, and a replacement is refused. The one exception is a file that the commit which added it has also written, since that writer has seen the rows.
pyiceberg draws a UUID for each commit, and ends the names of both its manifest list and its data files with it (`is_written_by_its_commit` in `storage/iceberg/metadata.rs`). An imported file had its name before that UUID was drawn.
That holds too for a file that an earlier commit of the same table wrote. So the Iceberg trial passes unchanged, and pyiceberg's own file in the null bucket is still never opened. lazyjoin's files have counts, and need no exception.

The tests are `a_number_that_was_put_into_a_tables_own_null_bucket_is_found_and_not_replaced`, which had been expected to fail and now demands the refusal too,
`a_nan_that_was_put_into_a_tables_own_folder_for_a_number_is_found_and_not_replaced`, and `a_null_bucket_is_trusted_only_if_the_commit_that_added_its_file_wrote_it`. All three fail without the fix.

It costs this. The proof ends when the file's snapshot expires, and other writers do not give it. Such a file is then opened by a filter, if it is in a null partition and has a size but no counts for the column.
In a table with a name mapping it also has a replacement refused, as has one that is listed under a float with no count of NaN. The next section ends most of those refusals. No format or message changed.

Reading found a sibling. A footer may have bounds and no count of nulls, and a replacement took the missing count for zero. An entry that counts a column's values but not its nulls is now in doubt too.
`a_partition_is_not_replaced_if_an_imported_file_does_not_count_its_nulls` shows it, with a footer that is changed as pyiceberg reads it.

Otherwise a partition that is not null, and a bound, are still believed, as in every reader, since nothing could be pruned otherwise. pyiceberg's `add_files` takes both from the file's footer.

## The attempt to break that, and reading the file

An independent review replaced each partition of small tables that pyiceberg alone had written, with a name mapping. They had six kinds of partition and three modes of metrics, and were fresh, or had expired snapshots, or also rewritten or merged manifests.
By reading it found no call of pyiceberg that gives an imported file its commit's UUID. The runs found two faults:

- **The change refused ordinary tables.** Once snapshots had expired, no partition of a float could be replaced, even with the default metrics, and no bucket of a table with no metrics and a null bucket. Before the change those were replaced rightly.
- **An older wrong answer, with exit code 0.** pyiceberg rounds a partition's double when it rewrites a manifest, and the true value was taken from the file's bounds. With metrics of `counts` or `none` there are none. So a replacement of 0.1 kept the old rows
  beside the new ones, and one of 1.5 deleted those of 1.50000001. It needs no import and no name mapping.

The metadata cannot settle either, so the file now does (`write/true_partition.rs`). If an entry leaves a doubt that matters to the replacement, the file's partition columns are found by field id and read in bounded memory. If all rows agree, that is the file's partition.
Otherwise, and if it has no field ids, the replacement is refused as before. Then all 84 such tables were right, and none was refused. So were nine that Spark wrote, compacted and expired in turn with lazyjoin's replacements.

`pyicebergs_own_partitions_are_replaced_after_their_snapshots_have_expired` fails without this. `a_partition_is_not_replaced_if_a_file_with_field_ids_has_its_rows_among_others` guards the refusal.
It costs a read of those columns before the commit, one file at a time on one worker, which was not measured. No format or message changed.

The changed test of the null bucket demands all that it did, and two refusals more. It and the new tests run one command after another, and wait for no clock.

## The attempt to break the reading of the file

An independent review read it for transforms, promoted types, other specs, NaN, both zeros, nulls, nested sources, delete files, empty files and other formats. It found three faults, and ran each:

- **Deleted rows came back, with exit code 0.** A delete file is listed where its data file is. If that is under 1.5 and has rows of 1.50000001, a replacement of 1.5 rightly kept the data file, but removed the delete file.
  That happened with bounds too. A delete file under a double that may have been rounded now stays. `a_deleted_row_does_not_return_when_the_double_that_it_was_rounded_to_is_replaced` shows it.
- **An Avro file with no bounds was removed on the word of its manifest,** although its double may have been rounded. lazyjoin cannot read it, so the replacement is now refused.
- **A file with no rows had a replacement refused,** since no row showed its partition. Its manifest is now believed. `a_file_whose_double_cannot_be_read_has_a_replacement_refused_unless_it_is_empty` shows these two.

Each failed without its fix. The first costs delete files that apply to nothing, in tables that are partitioned by a double, until a compaction removes them. The second costs a refusal. No format or message changed.
The columns are read again for each race that the commit loses. Neither that time nor the memory was measured.

A last review read those three fixes, ran their tests, and found no fault. A delete file that stays cannot reach the new rows: it names other files, or has an earlier sequence number than theirs.
