# B1011: a lease costs restored holders their last copies

**Found by** a model that tested the release binary. It is open.

**How it showed.** Both holders of a file are backed up. A reader leases the table, as every reader over S3 does, and the table is edited. The holders come back from the backup while the lease lasts. The table cannot be read, and when the lease ends both copies are deleted. With no lease they are saved, by the fix of [B973](bug-b973-restored-holders-lose-kept-files.md).

**Cause,** from reading. `Salvage::links` takes its sources only from versions that the catalog no longer has, and a leased one is still there. When it gets its tombstone, `Maintenance::delete_tombstoned` has it deleted with no look at what the table lacks.

**The test** is `holders_from_a_backup_serve_the_files_of_a_leased_version_to_its_successor`, which is expected to fail.
