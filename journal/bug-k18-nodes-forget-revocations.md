# K18: nodes forgot revocations

A model that read the manual for known bugs listed it. A revoked node key was accepted by a node that had just started, by every node
between the loss of the catalog and `recover`, and by clients.

## Causes and fixes

| Cause | Fix | Test, in `cli/tests/binary/keys.rs` |
|---|---|---|
| A node learned its list only from a working quorum. | A worker reads its records as it starts, and a coordinator its stored log, committed or not. | `a_node_that_starts_alone_refuses_a_revoked_key_from_its_first_connection` |
| Each list replaced the last, so an empty catalog cleared the workers' lists. Only `recover` told the coordinators. | A process's list only grows. A worker's hello carries it, and the leader passes on all that it knows. | `a_revoked_key_is_refused_before_a_recovery` |
| Only the witnesses of a revocation recorded it. Once their disks were replaced, a recovery lost it. This was found while fixing the others. | Workers take over revocations with the records of drops. | `a_revocation_outlasts_every_disk_that_witnessed_it` |

The third fix was taken out for a while, since its test passes without it: a new session already has the worker record all revocations. A model that reviewed that found, by reading,
that this is skipped until a new leader has logged its first entry, and is not retried. So the fix is back, with no test that fails without it.

A list of its own in each `--data` was considered. It would have been a second copy of what both kinds of node store already.

## Cost

A hello grows by about 9 bytes for each revoked key. A revocation that exited with 3, and whose entry was lost, now stays in force on the nodes that
heard of it, while `keys list` calls the key valid. Repeating the command settles that.

## What no fix can do

Take a client whose key folder has not changed since before the revocation, and whose only peer is the thief. It receives the same bytes as it would from an
honest node whose key was never revoked. It must accept those, so it accepts the thief. The same holds for a node that has been down or cut off since
before the revocation: it must accept a coordinator in order to return, and an operator's listing of its store in order to be recovered.

Only a proof that expires could tell the two apart, and the thief must be unable to sign it. That takes the authority's key, which is kept offline.
Node keys with a short `--valid-for` are such a proof, and a new authority ends the matter. `a_client_refuses_a_coordinator_whose_key_is_revoked` shows this part, as an expected failure.

A model that reviewed the proof accepts it only for a client that reaches no honest node.

## Clients learn too

That reviewer was right: no client ever learnt of a revocation, even from honest nodes. So a thief at a worker's or a coordinator's address was believed by everyone, for ever.

A client now asks each coordinator that it connects to for its list (`Request::RevokedKeys`), and keeps it in the file `revoked` of its key folder (`wire/revocations.rs`). `keys revoke` and `keys issue` write that file too.

| Other way | Why not |
|---|---|
| Only have `keys revoke` write the file | Every user's folder would need a copy by hand, which is as much work as a new authority. |
| Send the list in the handshake | It would be sent on every data connection as well, or need a special case in `wire`. |
| Send the question and the request together | It saves a round trip, but a long list and a long request could block each other. |
| Have nodes read the file too | They have their own records, and several of their tests share a folder with the client, so those would pass with no records at all. |

**Cost.** Each connection to a coordinator takes one more round trip, and about 9 bytes for each revoked key. A thief that is believed can make a client list honest keys, as it can a node. To delete the file mends that.
A client whose folder is read-only learns for one command only.

Under a load of 100, `an_administrator_locks_out_neither_the_nodes_nor_every_administrator` then failed once: `keys revoke` with a key that had just been revoked exited with 3, and not 2.
By reading, a coordinator hung up on that key while the command's listing of keys was unanswered, and the listing counted as a change, since it notes the keys' names. It no longer does.
A client that finds its own key in the list also sends nothing more.

What remains is a peer that has heard only the thief, which the proof above covers. It is now an assumption of the guarantees.
`a_client_refuses_a_coordinator_whose_key_is_revoked` was the expected failure. It now runs real commands, with a folder for each of the three ways to learn.
