# W2: rows in S3 were left out

## How it showed

A join of a folder exited with 0 and too few rows when one object had been cut to no bytes, when the server knew only the first version of
ListObjects, and when it answered for the second page with an `<Error>` under status 200.

## The cause

Every empty object was taken for a folder's marker. The `object_store` crate takes any XML without a continuation token for the last page, and reads
neither the root's name nor `IsTruncated`.

## The fix

`storage/src/stores/pages.rs` sits in the HTTP client of S3, Google's store and Azure, so it sees every listing, also those of the Delta kernel. An answer
that is not a whole page is retried. A page that is truncated and gives no new token is refused. One that does not say whether it is the last is
believed only if it is not full. A key that two pages repeat counts once.

An empty object named `*.parquet` is an error unless it is shown to be a folder: its key ends with a slash, it has a folder's attributes, or there are
objects under it. An empty commit in a Delta log used to be skipped too, which gave the version before it, and is now an error.

Three other places took an error for the end of a listing, and no longer do: HDFS's "is not a directory" after the first entry, a `--shared` folder that
could not be looked at, and the search for an empty `_delta_log`. Those three were found by reading, and have no test.

## The tests

`a_listing_that_breaks_off_fails_the_join` and `an_object_that_has_lost_its_bytes_is_an_error_and_a_folders_marker_is_not` in
`cli/tests/binary/s3.rs`, and `a_page_is_the_last_only_if_it_says_so` beside the check. Azure's pages are tried only by the last, and neither
Azure's nor Google's server was run.

## What it cost

A server without ListObjectsV2 can no longer be used for a folder of more than one page. Each page is parsed twice, and each empty object named `*.parquet`
or `*.json` costs up to two requests.

## The attempt to break it

An independent review read the check of pages and the listing of plain folders, and found no way to cut one short. It ran no further server.

It did find files that were still left out with exit code 0, by all four ways to read a folder on a disk, under the rule that stores share: an empty `1.parq` or `1.PARQUET`, and a file named as
Hive names them, `000001_0`, whose first bytes were damaged or which was cut to two bytes. These are now errors, and
`every_command_takes_the_same_files_from_a_folder` has them. So a folder that mixes Parquet with Hive's files of another format is now refused. An empty file with a
name like Hive's is still left out, since nothing tells it from a bucket with no rows. No existing test was changed.

A second review found that folders of pyarrow, fastparquet, Polars and DuckDB are still taken, and one with Hive's names, checksums and markers. But a backup named `0.parq.bak` or `0.PARQUET.old`
was taken too, so its rows were joined twice. It is now refused, as `0.parquet.bak` is.

A third review judged that the empty file with a name like Hive's is no wrong answer. Such a folder is, byte for byte, a sound table with an empty bucket, and Spark 4.1 read the same rows from one. A plain folder has no list
of its files, so a file that has lost all of its bytes can no more be noticed there than one that was deleted. The manual states the rule.
