# K7: refreshes succeeded over a result whose file was cut short or zeroed

**Found by** a model that [reviewed refreshes](refresh-review.md), and shown by a model that followed up such leads.

**How it showed.** Refreshes of a Delta or Iceberg table exited with 0, as `unchanged` and then `incremental`, and a read of the table exited with 2.

**The cause.** Only a strike reads the files that a refresh keeps. Otherwise it asked only whether their names existed.

**The fix.** The record has a [stamp](stamps.md) for each data file, delete file and file of the index. If the store has another stamp or size for any of them, the refresh joins in full.
New files are stamped before the commit checks their bytes. Kept files are never stamped again, since damage during a refresh would then pass for the committed state.

**Not chosen.** Sizes alone miss a zeroed file. Reading every file back costs as much as the result is large.
Joining only the damaged file's group would be cheaper, but would be a second path for a rare fault, and a lost file already means a full join.

**The cost.** In an object store a night has up to three more listings. In a file system it has a `stat` for each file, and a `chmod`, a new hard link or a restore from a backup makes the next night full.

**The tests** are `a_file_of_the_result_that_was_zeroed_is_made_again`, its twin for a file that was cut short, and `an_object_that_is_damaged_while_a_refresh_keeps_it_is_made_again_by_the_next`. All fail on 48ea14f5.

## What the fix broke

A model that tested this fix suspected trouble with a server whose listings have no ETags. Behind a proxy that removes them, the result's files got no stamps, and a night with no change was full and blamed "another release". 48ea14f5 said `unchanged`.
A file that the listing does not stamp is now asked for by itself, as all files of a shared folder already were. On other servers that adds one request for each lost file.
The test is `a_result_is_kept_though_its_stores_listings_have_no_etags`.

## A lost Iceberg manifest

A full refresh or a `--replace` of such a table exited with 2, since it read the old manifests to mark their files as removed. Now, if one is lost or malformed, the new snapshot names only the new files, and its totals start from 0.
The old data files are left for `remove_orphan_files`. A manifest that is encrypted, or too large for the worker, still refuses the join.
`an_iceberg_result_that_has_lost_its_manifests_is_made_again` was the expected failure.
