# B76: after `recover`, a key could not be revoked

A model that tested the core with keys and TLS found it. After the loss of the catalog, `keys revoke bob` exited with 2, by name and by id. Bob's key then dropped a table.

## The cause

A key is valid by its signature, but could be revoked only if the catalog had a record of it. Workers keep only revocations, so a recovery forgets every valid key until its next use.
The same held for a key that was issued while the cluster was down, and for one that a full list had pushed out.

## The options

| Option | Verdict |
|---|---|
| Workers also keep the list of keys | It misses keys that were issued offline, and adds a stored format. Not built. |
| **Any id can be revoked** | Chosen. The leader logs a record that has only the id, and revokes that. It uses the commands and the workers' records that exist, so no format changes. |
| **`keys issue` leaves the certificate beside `ca.key`** | Chosen too, since people remember names and not ids. `keys list` and `keys revoke` already told the cluster of the keys in their folder. |

A record with only an id counts as a node's key that expires in the year 9999. So the check that no node is using it still runs, and the revocation is never forgotten. `keys list` shows neither guess.

## The test, and the cost

`a_key_that_a_recovery_has_forgotten_is_revoked_by_its_name_or_its_id`, in `cli/tests/binary/keys.rs`, also goes through a second recovery.
A model that tried to break the fix found that a revoked key lost its name in a recovery, so a repeat by name exited with 2. The command now takes names from its own folder.

A mistyped id now exits with 0 and a warning, where it exited with 2. A key that 48ea14f5 issued has no copy beside `ca.key`, so after a recovery it needs its id.
