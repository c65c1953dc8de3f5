# B757: after `recover`, S3 credentials still work but cannot be revoked by name

**Found by** a model that tested the release binary.

**How it showed.** After a recovery from empty disks, credentials from `keys s3 routing` still read tables. `keys list` lacked them even after they were used, and `keys revoke routing` exited with 2. With no recovery it revokes them.

**Cause,** by reading. The fix of [B76](bug-b76-a-forgotten-key-cannot-be-revoked.md) records a key's name in the key folder only for `keys issue`. An endpoint also never registers a reader's key with the leader.

**Fix.** `keys s3` leaves a file `issued-s3-ACCESS_KEY_ID` with the name in its key folder, and `keys list` and `keys revoke` register those as they do certificates. The file has no secret.
Credentials of an earlier release have no such file, and after a recovery are revoked by their id.

**Test.** `credentials_for_s3_can_be_revoked_by_name_after_a_recovery` in `cases_readers.py`.
