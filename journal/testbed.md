# The testbed

All figures are from one 32-core machine that was busy with other builds.

## Data that is no easier than DuckDB's

The limit is computed from the input's bytes, so loosely packed input would flatter the engine.
The generator copies DuckDB's habits: 122,880 rows a group, one page a column chunk, dictionaries only where values repeat.
I had DuckDB 2.0.1 rewrite some of the files, and compared the scans' sizes.

| zstd level | Our bytes over DuckDB's |
|---|---|
| 3, as DuckDB | 0.9996 and 0.99999: chance decides which is smaller |
| 4 | 0.951: a harder benchmark than the one defined |
| 4 for text, 3 for the rest (kept) | 0.992 to 0.994 |

Every row is a function of the seed and its number, so files are written in parallel. 5.1 GB took 5 to 10 s.
My first columns came to 35 bytes a scan. A scan id brought that to 40.

## Namespaces without names

The usual way is to run the whole testbed under `unshare -Urnm` and use `ip netns`. A test binary has threads and cannot
do that to itself. So the testbed stays outside and holds each namespace by a file descriptor, and children enter between fork
and exec. Nothing needs a name or a mount, and testbeds cannot collide.

As an ordinary user, 1,004 namespaces took 2.7 s to build and 1.8 s to shape. Slowing 50 links took 0.1 s, and reading all counters 5 ms.

There are no signal handlers. Children ask the kernel to kill them when their parent dies, and a shell that waits on a pipe
deletes the disks. That covers SIGKILL, which a handler cannot.

## A slowed link that died

I tried the nights with a stand-in engine that only moves bytes. On `late`, the victim's link did not drop to a tenth. It dropped to zero.

The token bucket's burst was 10 ms at the current rate, so it shrank with the rate. An offloaded run of packets, queued before
the change and larger than the new burst, never got enough tokens, and blocked the queue for good.
A burst of 64 KB would hide that, but is over a second of a slow link in the crowd size. So hosts now offload at most 1 ms
at the healthy rate, and no burst is smaller than that. The slowed link then ran at 96 to 100% of its tenth.
The test `what_is_queued_when_a_link_slows_still_arrives` hung before the change.

My first throttle tests had passed, because they asserted only that a link was not too fast.

## Other tenants do not get all that they ask for

They offer nine tenths of the link, as 64 TCP flows or as UDP. Against the stand-in's eight BBR flows they got 77% and 79%
over the run, since a full queue drops everybody's packets. The limit still assumes a tenth is left. The report prints what they got.

## Checking 124 million rows

Comparing counts and sums of row hashes took DuckDB 4 s for the join of 5.1 GB. Writing the reference result in key order took it
29 s, 849 CPU seconds and 49 GB of memory, which is why `--data` keeps that figure.

DuckDB's `hash` gives the same value for an empty list and a null one, for a null struct and a struct of nulls, and for 0.0 and -0.0.
The checker therefore hashes all but the simplest types as text, and adds the sign of floats.

## Load makes nights look good

Four testbeds at once, among other builds, took the load average past 110. The calm runs came first and took 15 to 17 s
against a limit of 9.1 s, and the bad nights that followed "took" 0.64 to 1.03 times calm. Every join now prints the load average.

## The limits of disks, the real shape, and the library

As of release 0.2.

Disks are counted and limited by a preloaded library, which delays each read, write and sync
as if there were no page cache. A call is one operation, plus one for each further MiB, and reads and writes share the limits.
That is harsher than a real kernel, which reads ahead and merges small writes. It is kinder in that opening, renaming and deleting files

At 64 TB, a run meets a million partitions, so it has about one row of each. It then pools them in bands, which the sender divides later. At `fast` a run has 64 rows or more of each partition, and nothing is divided.

Its blocks and pulls have about the sizes of the real ones, and so has what a run holds of each partition. The simulator's test `shape` checks that against the projection's plan.
Its runs are a thirtieth of the real ones. So its bands have fewer rows of each run, and take more of a sender's memory, both of which make it a little harder than the real job.
Compare CPU time first: release c19fc0fc keeps only half of the cores busy at this size.

Under each join, rows of percentages show how full the links were through the run: all of them, the idlest healthy one, and the
victims. A victim can pass 100 when it gets more than the scenario assumes, by winning bandwidth from other tenants or by traffic inside its rack.

The cluster, its links and the generated tables are in `crates/front/sandbox`, and the testbed exports them again.

| Type | Use |
|---|---|
| `data::Nightly` | Seeded scans and parcels, with thirteen key distributions. |
| `Cluster` | Start, kill, pause, wipe and restart nodes, and run clients, on shaped links or on loopback. |
| `network::Network` | Rates, shared uplinks, cuts, other tenants, counters, and sockets inside any host. |
| `shim::MeteredDisk`, `CpuLimit` | Count and limit one node's disk calls, and limit its CPU time. |
| `SeaweedFs`, `s3::S3` | An S3 server for benchmarks, and one with faults for tests. |
| `store_proxy::StoreProxy` | A real store's limits before either of those. |
| `Checker` | Compares any join's result with DuckDB's. `NaiveJoin` checks inner joins without Python. |
