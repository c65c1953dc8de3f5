# B753: after a restore, a dropped table's leased version was served again

**Found by** a model that tested the release binary.

**How it showed.** The coordinators were backed up while a replaced version of an attached table was leased by a reader over S3. The table was then dropped, which ended the lease. After a restore and `recover` no table of that name was listed, but the reader got its file again. After a recovery from empty disks it did not.

**Cause.** A recovery kept the backup's leases. The plan withdraws only versions that have a name or a manifest.

**Fix.** The last step of a recovery from a backup ends every lease on a replaced version, since the table may have been dropped and made anew. A later recovery ends those whose table is gone. It logs the existing command, so old logs replay as they did.

**Cost.** A reader of a replaced version does not outlast a restore, as it never outlasted a loss of the disks.

**Test.** `a_leased_version_of_a_dropped_table_is_not_served_after_a_restore`, among the cases.
