# B157: a second `recover` undid a refresh that was confirmed as `unchanged`

A model that tried to break [the fix of B121](bug-b121-a-second-recovery-trusts-the-first.md) found it. A first recovery restored a table whose drop it could not see. A refresh then exited with 0 as `unchanged`, and a second recovery, which saw the drop, took the table away.

A restored version is only as sure as the disks that the recovery saw, and `unchanged` commits nothing that could outrank the drop.
The first refresh of a restored table now commits a version of its own, from the same files, as one does whose table was dropped meanwhile. It says `incremental`, and costs one link for each file.
To mark the old version as sure in the catalog would not outlast the next loss of that catalog.

The test is `a_refresh_of_a_restored_table_commits_a_version_of_its_own`.
