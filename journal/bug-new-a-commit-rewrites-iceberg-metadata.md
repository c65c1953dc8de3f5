# A commit in a folder changed some of an Iceberg table's metadata

This bug has no number. [A review](bug-new-metadata-kills-every-worker.md#the-attack-on-rewritten-metadata-and-on-commits-in-turn) had seen that a commit drops keys that the format does not define, and had not tried version 3.

## How it showed

About thirty tables in folders were changed by hand and appended to, and their metadata files were compared. Row lineage, encryption keys, retention and nearly all defaults kept their values. Three things were wrong:

- The process aborted if a `timestamptz` column had a default before 1970 with a fraction of a second. On a cluster, that would be a worker.
- A table of version 1 that stated no `last-partition-id` was given the id of its last spec, such as 1 in the place of 1000. Another writer counts on from there when it adds a partition field.
- The snapshots were written in a random order. The format allows that, but other libraries keep the order, and their users take the last for the newest.

Unknown keys are no loss. Iceberg's Java library and pyiceberg also parse the file into fixed fields, so no program can rely on such a key, and one that was copied could go stale. A later format version or an unknown transform is refused.
A snapshot that has `first-row-id` and no `added-rows` loses the former. No row's id depends on it, since the manifest list has those.

## What caused it

The `iceberg` crate parses the file into its own types and writes those. It panics on the negative fraction, has a wrong default for the id, and keeps snapshots in a hash table. A catalog writes its own metadata, but the panic met its tables too, by reading.

## The fix

A table with such a default is refused as an output, before any work and again before the intent. The missing id is taken from the partition fields. The snapshots are sorted by sequence number and time.

## The tests

They are in `cli/tests/binary/table_logs.rs`: `a_default_that_cannot_be_written_again_refuses_the_join_and_ends_no_process`, `a_table_of_version_1_that_states_no_last_partition_id_gets_the_right_one`
and `a_commit_in_a_folder_keeps_what_iceberg_defines_in_version_3_and_the_order_of_snapshots`, which also has statistics, tags, properties, keys and row lineage.

## What it cost

A commit in a folder reads the text of its new file once more. No format or message changed.

## The attempt to break it

An independent review read the crate's code for defaults, and found that it panics in the same way on the `time` 23:59:60, and on such a `timestamptz` inside the default of a list, a map or a struct.
It saw the first of these abort the process. All are now refused, and the first test above has each. Reading found no fault in the sort or in the partition id, and the Iceberg trial passed with Spark and pyiceberg. No existing test had been changed.
