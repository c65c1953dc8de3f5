# B108: `keys revoke NAME` took the old key

A model that tested the operator's tools found it. Ada's key had been replaced, but the cluster knew only the old one, since the new one was issued offline or after a restored backup.
`keys revoke ada` said "revoked" of the old key, and her new key then dropped a table.

The cause is that of [B76](bug-b76-a-forgotten-key-cannot-be-revoked.md), and its record of issued keys mends both forms. A key that has no such record can still be missed.
To refuse a name whose keys are all revoked would break the repeat of an interrupted command. So the command now says that the key was revoked before, and asks for the id of any newer one.

## The opposite slip

That fix let a name mean its one valid key. So if the command was repeated after a new key had been issued under that name, it revoked the new key.
The model that made the fix noticed this. Nothing tells such a repeat from a wish to revoke the new key, so a name that has both a revoked key and a valid
one is now refused, with the valid one's id. The cost is one more command for whoever reuses a name.

After a recovery the cluster has no names of revoked keys. The refusal then rests on the record in the folder that issued the first key.

The test of both slips is `a_name_that_has_a_revoked_key_and_a_newer_one_revokes_nothing`, in `cli/tests/binary/keys.rs`. It replaces one that demanded the revocation of the new key.
