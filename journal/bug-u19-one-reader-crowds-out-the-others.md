# U19: one reader could crowd out all others

**Found by** the model that fixed [C4](bug-c4-connections-exhaust-a-node.md), as the limit of that fix. One key could hold all of its role's connections and memory on a coordinator or
a worker, and all of an S3 endpoint's.

**Cause.** The budgets were by role.

**Fix.** One type, `wire/shares.rs`, puts a part for each key before the common budget. Of what a peer can hold at will, a key gets seven eighths. Of turns, which are soon given back,
it may have all, but only so many of its requests stand in the common queue. Equal parts would have been fairer, but many sites give one key to all of Spark's executors, and would have lost most of their room.

**Cost.** One key has an eighth less. Two keys together can still fill a budget, and a node's key has no part of its own.

**Tests.** Those in that file. A second key must now get through in `readers_cannot_take_the_connections_of_others`, in `a_worker_holds_few_and_small_unfinished_requests_of_readers_and_clients`
and in the trial `port: limits`. The coordinator's three unit tests of a role's budget now spend it with many keys.
