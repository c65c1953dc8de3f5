# W3: two walkers of folders disagreed on links and odd names

## How it showed

With `day=2/0.parquet` a link to `day=1/0.parquet`, `attach` gave the rows for both days and `load` for one. With `day=2` a link to `day=1`, each
kept another day. A link `latest` on one of two workers doubled the table. `load` merged two folders whose names differed in one Latin-1 letter.
All of these exited with 0.

## The cause

The worker and the client each had a walker of their own. Both took "seen before" to mean the same real path, one for folders and the other for files
too, and each kept whichever name it met first. A third walker, that of the `object_store` crate, listed `file://` inputs. It doubled `latest`, and
silently left out dangling links and any file named like `part#1`.

## The fix

`rows/src/folders/search.rs` is now the only walker of a plain table on a disk, and `model/src/folders.rs` has the rules for names, which object
storage shares. The search follows every path, and only then looks at files that have several names. [joins.md](../docs/reference/joins.md#the-files-of-a-folder)
has the rule. A name that adds nothing is dropped in favour of the one without a link, so that workers with and without the link agree.

Two smaller differences went with it. The folder of an uncommitted job was hidden in a store and read on a disk. A pipe named `0.parquet` was left out
by `attach`, and made `load` hang. It is now an error for both.

## The tests

`every_command_takes_the_same_files_from_a_folder` and `a_link_on_one_worker_does_not_double_a_table` in `cli/tests/binary/links.rs`, and
`links_neither_drop_nor_double_a_file` beside the search.

## What it cost

Two layouts that used to be read are refused with exit code 2: a link to a file of the same table with the same partition values, and two links with
the same partition values to one folder that the table does not have under its own name. `attach` and `load` disagreed on the first, and nothing says
which was meant. A search also fails once links have led it to 200,000 names that it had met before. Speed was not measured.

## The attempt to break it

An independent review gave 15 more layouts to `attach`, `load`, a local join and a `file://` input: chains and loops of links, links to hidden folders, hard
links, dangling links to folders, and names with `%`, `#`, `?`, brackets and control characters. Wherever two commands exited with 0, they had the same number of rows.

One fault showed. For a `file://` input, the search for an empty `_delta_log` still used the third walker. It took a link back to the folder for an outage of
the store, and the join failed after its stall timeout. That is fixed, and the test has the layout. A `file://` input still refuses a folder with a newline in a name,
which the others take. The changes to existing tests only follow the new signature of a scan.

A second review gave about 100 random folders, with escaped and odd names, and most with a glob, to a local join and to `attach` on disks and in S3, and those with no glob to `load`. It read them with `cat`, `head` and `export`.
All commands took the same files, but [a glob could match half a letter](bug-new-a-glob-matches-half-a-letter.md).
