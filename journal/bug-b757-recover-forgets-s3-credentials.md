# B757: after `recover`, S3 credentials still work but cannot be revoked by name

**Found by** a model that tested the release binary.

**How it showed.** After a recovery from empty disks, credentials from `keys s3 routing` still read tables. `keys list` lacked them even after they were used, and `keys revoke routing` exited with 2. With no recovery it revokes them.

**Cause,** by reading. The fix of [B76](bug-b76-a-forgotten-key-cannot-be-revoked.md) records a key's name in the key folder only for `keys issue`. An endpoint also never registers a reader's key with the leader.

It is open.
