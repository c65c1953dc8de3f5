# B310: a client that cannot reach the leader is not served

**Found by** the audit's short run with seed 2, in its first full CI.

**How it showed.** For three minutes the leader received nothing from two clients and one follower, and one worker received nothing from the others. The workers and the other follower still reached it, so it kept the lead. Each request of those clients ended with
"no coordinator took the request", and the audit reported 20 violations of P37. No answer was wrong, and no data was lost.

**Cause.** Followers only point to the leader. They pass no request on, and they count only workers as seekers for a handover. That design is unchanged since c19fc0fc, whose chaos run cut clients from the leader only for a few seconds.
The audit's port of that fault, `cut_from_clients`, may not last either. But `cut_one_way` and `cut_port` may last, and they borrowed the audit's older `cut`, which two times in five cuts off only some hosts. Those could be clients.
The strikes of a round draw from one generator in several threads, so the same seed had passed before.

**What changed at first.** The product did not. In those two faults, a partial cut of a coordinator is now drawn among the nodes alone, even if it is brief. The chaos run's one-way cuts were likewise whole or between two nodes. Whole cuts still include the clients, and so do the partial cuts of the older rounds.

**Review.** A model that reviewed this found the rounds as strict as the chaos run's. It also found that the audit had been right: the cluster had enough, so promise 3 broke. So we narrowed a fault test where we should have fixed the product, and the narrowing must go with the fix.
`a_client_that_reaches_only_the_followers_is_answered_in_namespaces` was expected to fail until then. That model also thinks that seed 10 can rarely draw N4, which no run has shown.

## The fix: a follower relays

Code: `coordinator/src/relay.rs`, and `Call::open_relay` in `client/src/leader.rs`.

When a follower names a leader that has not answered after half a second, the client tries a new connection to that leader for one second. If it gets none, it asks the follower to relay.
The follower connects to the leader, names the client's key, and then passes frames both ways without reading them. The leader applies that key's rights, limits and revocation. The client keeps the connection for its next request.

| Option | Verdict |
|---|---|
| Count such clients as seekers | One client behind a bad route could move the lead again and again, and two could never both be served. |
| Followers pass every request on | A new client asks all coordinators at once, so the leader would get each request three or five times. |
| Relay whenever the leader is late | A leader that is slow under load would get a second copy of every request. The test of the route costs it a handshake every 2 s instead. |
| Wrap each request in another | The follower would decode and encode lists of a million files, and would need its own rule for an answer that is lost. |
| Tunnel the client's own TLS | No key would be passed on, but a connection could no longer be one socket. Nodes are trusted with more than this already. |
| **Pass frames, on a connection for each client** | Chosen. Either end's hanging up ends the other, so doubt and cancelled dry runs work as they do without it. |

**Cost.** Behind such a cut a command takes about 1.5 s longer, by those two waits. The follower holds each frame whole, within the budgets that it has for that role. Workers are not relayed, since they move the lead.

The audit's `cut` is again as it was before the narrowing, `cut_from_clients` may last, and the test is a plain one. It also loads a table, and holds that a reader gains no right by the follower's key.
