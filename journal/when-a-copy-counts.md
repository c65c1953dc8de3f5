# One rule for when a copy counts

Four bugs had one cause: [B24](bug-b24-dead-holders-count.md), [B25](bug-b25-unchanged-asks-no-holder.md), [B26](bug-b26-an-outage-without-end.md) and [B27](bug-b27-a-silent-holder-counts.md).
Each kind of job had its own idea of how long a holder's word lasts.

| At 48ea14f5 | Lapsed at a restart | At a lost connection | In silence | With age | Checked by the catalog |
|---|:-:|:-:|:-:|:-:|:-:|
| join | yes | only by age | only by age | twice, then never | yes |
| load | yes | no | no | no | no |
| refresh | yes | yes | no | no | yes |
| attach | no | no | no | no | no |
| `unchanged` refresh | nobody was asked | | | | no |

## The design

`leader/tables/confirmers.rs` now has the rule, and all five use it. `jobs/securing.rs` has the work that a load and both ends of a refresh share: asking holders, and copying around those that fail.
A join keeps its own asking, because its scheduler can also make a file again. `Publish` and `LeaveUnchanged` now carry confirmations, as `Commit` and `Adopt` did.
The field is optional, so that commands in an older log keep their effect.

**A confirmation stores the number of its session,** and is compared with the present one whenever it is read. The alternative was to tell every runner when a session ends.
That is how the adoption worked, and B24 was a runner that nobody told. The matches in `jobs/runner.rs` are exhaustive as well, but a mistake there can now only make a job wait.

**Age needs a limit that grows.** Two holders that each take 20 s to answer are never both fresh within half a second. These options were weighed, and only the last was built:

| Option | Verdict |
|---|---|
| Ask again twice, and then accept any age, as the join did | After two renewals, a join committed on a holder that had stopped. |
| Always demand half a second | Slow disks would put the commit off for ever. |
| Multiply the limit by a constant at each renewal | Holders that take 20 s would read their files several more times than before. |
| After two renewals, accept twice the oldest age that was refused, from holders whose heartbeats are recent | Steadily slow holders need as many rounds as before, and a later, longer wait still causes another. |

The allowance for heartbeats also grows, by one interval for each renewal. Among 1,000 workers on slow links, some heartbeat may always be late. That is reasoning, and was not measured.

**An attach does not ask again for age,** since a listing reads every input file. It waits until each worker that answered has been heard since the listing became complete.
A worker whose session ends has its files, its schemas and its evidence taken out, so the outcome is that of a death before the attach.

No rule can exclude a death in the moment between the last answer and the client's exit. That is the same as a death just after the commit, which repairs handle.

## What checks it

The scripted tests in `leader/tests/scripted/lapses.rs` cover loads, joins, attaches and queries. `cli/tests/binary/refresh_copies.rs` covers refreshes, on real processes and against their disks.
The tests that the bugs' entries name were all seen to fail with the old leader. The scripts that first showed the bugs hold in all their forms, and so do their controls.
The model check of refreshes has a new move that ends one as `unchanged`, and compares the verdict with its disks.

The simulator had missed B24 because it accepts a copy that was destroyed at any time after the job's last file was written. It now also checks, at the moment at which a leader decides,
that no new version names a holder whose connection has ended. With the old leader, 18 of the first 3,000 seeds fail that check, among them loads, attaches and joins. It still runs no refreshes.

The first version of the shared code dropped a load's check that its holders are on the roster, so a client that named an unknown one could crash the leader. `a_load_ignores_a_holder_that_was_never_a_worker` now guards that.
