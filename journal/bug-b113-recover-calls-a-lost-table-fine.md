# B113: `recover` exits with 0 over a table that has lost every file

A model that tested the operator's tools found it. After a recovery from a backup, a table whose folder was gone from all three holders was listed as unchecked, and the command exited with 0. If the workers still have their manifests, it exits with 1.

**Cause.** The command knew a table's files only from its manifest.

**Fix.** It asks the leader for the stored files of each table that has no manifest and is older than the last recovery, and has them checked like any others. A table that lacks one is listed as `lost`, and the exit code is 1.
A later table is left out, since it may have been committed after the stores were listed. It costs one request for each such table.

**Test.** `a_table_of_the_backup_that_has_no_manifest_and_no_file_is_reported_lost`, in `recovering.rs`.
