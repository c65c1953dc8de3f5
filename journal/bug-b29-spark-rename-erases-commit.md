# Spark's rename erased a confirmed Delta commit in a file system

**Found by** a model that tested table formats. It delayed Spark's `rename` of a log entry on a local disk, and appended 1,000 rows with a join meanwhile.
Both writers succeeded, the table had none of those rows, and the next join gave no warning.

**Cause.** We believed that outside S3 every writer commits on a condition. On a POSIX file system Spark writes a draft, checks that the version is free, and renames the draft, and that rename replaces our hard link.
The same belief turned off the records of commits everywhere but in S3.

**Options.**

- Refuse every table that Spark has written, as in S3. That makes most users of a shared folder pass `--sole-writer`, and does nothing about Spark's first commit.
- Make the entry impossible to replace. Permissions do not stop a rename, and the immutable flag needs root.
- Delete Spark's draft as soon as our entry is linked. That is safe, but a Spark that would have seen our entry and tried the next version would fail instead.
- Wait until the draft has gone. That is safe too, but the draft of a Spark that has died stays for ever.

**Fix.** We built the last two together, in `storage/src/output/renames.rs`. The bytecode of Delta 4.4.1's `HDFSLogStore` shows that the draft is closed before the rename that makes the last check.
So only a draft that is older than our entry can replace it. A job lists the drafts after it has seen a version, waits until they have gone, and only then reads whose the version is.
If it is Spark's, the job has lost an ordinary race, and commits the next version. A draft that is 30 seconds old is renamed aside, so that its own rename fails.

Waiting only after our own link would have left two holes. A second job could build on the unsettled version, and a repeat of a killed job could find its receipt there and confirm it.
So `prepare`, `intend` and the search for a commit wait too. A job also waits before it links, so that readers seldom see a version that is then replaced. A dry run touches nothing.

Iceberg's library commits to a folder in the same way, with a draft called `UUID.metadata.json`, and gets the same treatment. Commits are now recorded in every store.

**Cost.** In a file system a Delta commit lists the log four more times, and an Iceberg commit its metadata folder four more times.
Outside S3 a commit also gains its record: one synced file, two listings, and the first lines of up to 17 entries. A job can wait 30 seconds for a dead Spark, and a Spark that stalls for longer than that fails.

**Tests.** In `cli/tests/binary/commit_safety.rs`: `a_join_commits_again_if_sparks_rename_replaces_its_version`, `the_draft_of_a_writer_that_has_stalled_can_replace_no_commit` and
`a_commit_that_was_erased_on_a_disk_is_reported`. NFS was not tried.

We also delayed the real Spark's rename. With 20 seconds, the join's rows were all there. With longer, the join committed after 30.0 seconds, Spark's `INSERT` failed with `FileNotFoundException`, and its next one succeeded.
When Spark's first commit to an Iceberg folder was delayed, the join waited for it, and was then refused for that rival.
