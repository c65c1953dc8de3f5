# New: a replacement brought back rows that another writer had deleted from an Iceberg table

## How it showed

A join reads an Iceberg table and replaces it. Meanwhile another writer deletes rows, by removing whole files. The join should fail. It exited with 0, and the deleted rows were back.

It takes a writer that does not mark a removed file as the specification asks. pyiceberg 0.9.1 is one, by its source: it leaves the entry the id of the snapshot that added the file. 0.12 does not.

## The cause

A snapshot counted as changing a file only if one of its entries for that file had the snapshot's own id.

## The fix

Every entry of a snapshot's new manifests counts, unless it is marked as existing. So does every live file of the parent's manifests that the snapshot no longer has (`iceberg/write/conflicts.rs`).
If the parent has expired, only the entries can be judged.

## The test

`a_replacement_does_not_bring_back_rows_whose_removal_was_not_marked_as_it_should_be` in `cli/tests/binary/table_logs.rs`. It patches pyiceberg to keep the old id, and then to write no entry at all.

## What it cost

For each snapshot that others commit while a join replaces rows, the join also reads the parent's manifest list, and the manifests that the snapshot dropped. That was not timed. No format or message changed.

## The attempt to break it

An independent review read the comparison for a removal that it could miss, and for a change to other partitions that it could take for a conflict, and found neither.
pyiceberg 0.12 marks the files that it carries into a rewritten manifest as existing, which is what the comparison needs. The review ran no concurrent writer of its own. No existing check was changed.
