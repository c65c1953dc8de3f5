# Several wide joins at once take a small worker past its memory

This bug has no number, and has [since been fixed](memory-of-open-joins.md). It was the known issue "Wide joins".

## How it showed

It was found while the fix for [slow stores](bug-new-metadata-kills-every-worker.md#slow-stores) was tried. Two workers of 16 MiB, whose bound is 80, ran six rounds of joins of a file of three rows and 1,000 columns in a shared folder.
These are the higher of the two peaks, in one run each of a build for tests. Every join committed with the right count of rows.

| Joins in each round | Peak, in MiB |
|---|--:|
| One, appended to a Delta table | 69 |
| Three at once, each appended to its own Delta table | 94 |
| The same, before the fix for slow stores | 95 |
| Three at once, into a shared folder with no `--format` | 93 |

## What is still open

The cause is not known, and no fix was tried. By reading, the limit on columns holds for one join, and nothing adds up the columns of the joins that a worker has open. No release build was measured.
`wide_joins_are_appended_to_delta_tables_at_once_within_memory` is expected to fail, and did so in five runs of ten.

## The attempt to break it

There is no fix to attack. An independent review checked that the test passes whether the bug shows or not. It passed ten times while its processes were stopped for up to 7 s about every 8 s, and the bug showed in six of those.

It also sampled the workers during four rounds of such joins into a shared folder, once for each load. Their anonymous memory peaked at 29 MiB with one join at a time, at 38 with three and at 46 with six, and at 6 with six joins of ten columns.
Code added 33 to 42 MiB. So the growth comes with the columns of open joins, but the review did not find what holds it, and tried no fix.
