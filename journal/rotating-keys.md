# Revoking and replacing keys

In 0.1, `keygen` made one key for each role and threw the authority's key away. Every reader shared one key, nothing expired, and the
answer to a leak was a new folder and a restart of every node. The options below were weighed by reasoning; only the chosen ones were built.

## Revocation goes through the quorum

rustls can check a certificate revocation list, which would have been the standard way. But such a list is signed with the authority's key.
Folders from 0.1 have no such key, and elsewhere it should be offline at the moment when it is needed most. The list would still have to reach
400 workers. So the catalog holds the revoked keys, workers get them as the first order of each session, and a small verifier around
rustls's own turns a revoked key into TLS's `certificate_revoked` alert.

A key is known by a hash of its public key. Serial numbers would not do, because 0.1 gave every cluster the serials 2, 3 and 4.

In TLS 1.3 the dialer finishes its handshake before its certificate is judged, so the alert arrives as the answer to its first request.
That had two consequences. The listener must keep reading after it refuses, since closing on unread bytes resets the connection and can
lose the alert. And the client must count that request as having had no effect, or a revoked key's `join` would exit with 3 in place of 2.

We considered keeping the list on each worker's disk. That does nothing for a worker that was down during the revocation, which is the case
that matters. A worker that has just started now serves no rows until it has heard from a leader, and keeps no list on disk.

## One rule for open connections

TLS judges a certificate once, and a session lasts for months. Each process therefore records its sockets under the peer's certificate, and
ends them when that certificate would no longer pass. Revocation, expiry and the removal of an authority are all that one rule. Nothing hands
connections over gracefully: a join already survives cut connections, and the tests revoke the key of every connection in the cluster while joins run.

## Not locking everyone out

Counting the administrators that remain would prove little, since the cluster cannot know whether anyone still has a listed key. The one key
that is certainly in somebody's hands is the one making the request, so that is the key that a request cannot revoke. Whether nodes use a key
is found by connecting to each and looking at its certificate, which cannot be out of date. `keys check` is the same look.

## Rereading the folder

The folder is polled every second. File notifications miss the way that Kubernetes swaps a symbolic link, and a signal would need someone to
send it in each pod. A change counts once two readings agree, because half of a `ca.crt` with two authorities is a valid file, and would end
every connection of the other authority.

## Expiry

0.1 stopped the clock so that no clock could lock a node out. Keys now expire by the real clock, but keep their start date of 1975, so only a
clock that runs ahead matters. `keygen`'s keys last ten years, since a cluster whose operator never reads about keys should not stop after one.
Keys that someone issues on purpose last a year. An authority does not expire, and rustls would not check its dates anyway.

A job's warnings about keys are added to each reply and not logged with its outcome, so they go away once the key is replaced.

## Metrics

Demanding the token for all of `/metrics` would have broken every existing scrape. Only the series that name tables are withheld. That alone would
silently disable the alerts about late joins, so a gauge says whether the scrape had the token, and an example alert watches it.

## Two mistakes that the tests found

A command with a key that had just been revoked sometimes exited with 3. The leader refused it at once, but the followers had not yet applied
the revocation and only said that they do not lead. The client asked them again on connections that they had ended meanwhile, and a request
without an answer may have had an effect. A client that has been refused for its key now sends nothing more.

A node logged that its key had expired while TLS still accepted it. A certificate is valid to the end of the second that it names, and our
own comparison was by the millisecond.

## What a node does before it has heard of a revocation

As of release 0.2.

Nodes and running commands read their folder again every second, and take up a change once two readings agree.
That works when Kubernetes updates a mounted secret, unless it is mounted with `subPath`. If the new files are unusable,
a node logs why and keeps the keys that it has.

Any key can be revoked by its id. If the cluster has no record of that id, the command warns, since it may be mistyped.

| The node | The revoked key gets |
|---|---|
| A worker that was down, or has an empty disk | No rows. The worker serves nobody before the leader has named the revoked keys. |
| A worker that is cut off | No rows after 60 s. The worker then serves nobody until the cut heals. The same holds for the files of a dropped table. |
| A coordinator with an old or empty disk | Nothing, once any worker that knows of the revocation has called it. Workers without a leader call every second or so. |
| A coordinator that is cut off | Nothing, if it is a reader's or a client's key. |

Workers keep a record of each revocation on their disks, and `lazyjoin recover` brings those back. `keys list` then calls such a key `unknown`,
unless it has learned the name in another way.

When a key expires, its connections are ended, and its holder is told "this key has expired". Each machine judges that
by its own clock. A clock that runs behind locks nobody out, and one that runs ahead makes keys expire early.
