# B108: `keys revoke NAME` took the old key

A model that tested the operator's tools found it. Ada's key had been replaced, but the cluster knew only the old one, since the new one was issued offline or after a restored backup.
`keys revoke ada` said "revoked" of the old key, and her new key then dropped a table.

The cause is that of [B76](bug-b76-a-forgotten-key-cannot-be-revoked.md), and its record of issued keys mends both forms. A key that has no such record can still be missed.
To refuse a name whose keys are all revoked would break the repeat of an interrupted command. So the command now says that the key was revoked before, and asks for the id of any newer one.

The test is `a_name_means_the_new_key_though_the_cluster_has_seen_only_the_old_one`, in `cli/tests/binary/keys.rs`. It costs nothing.

The opposite slip is open: if the command is repeated after a new key has been issued under that name, it revokes the new key. Give the id to avoid that.
