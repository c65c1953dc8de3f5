# B753: after a restore, a dropped table's leased version is served again

**Found by** a model that tested the release binary.

**How it showed.** The coordinators were backed up while a replaced version of an attached table was leased by a reader over S3. The table was then dropped, which ended the lease. After a restore and `recover` no table of that name was listed, but the reader got its file again. After a recovery from empty disks it does not.

**Cause,** by reading. `require_recovery` keeps the backup's leases and unnamed versions. The plan withdraws only versions that have a name or a manifest, or that the backup does not know as replaced.

It is open.
