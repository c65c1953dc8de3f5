# Draining and retiring workers

Code: `leader/departures.rs`, `placement/leaving.rs`, `model/roster.rs`.

## Draining

A crash is already safe, so a drain can only save work. The question was who decides that it is over.

- **The worker, when its claims are done.** It cannot know that others still need its runs. Not built.
- **Stay until the join ends.** That can be an hour. Not built.
- **The leader.** It treats the worker as a holder to be replaced while it is still there, and dismisses it when the
  join no longer needs it. Kept. A worker in no join does not ask.

Eight workers on loopback, capped at 16 Mbit/s, joined 53 MB. One got a signal after 2.5 s. Three runs each, in a test
build, on a busy machine (load about 100 on 32 cores).

| | The join | Sent again | The worker exits after |
|---|---|---|---|
| calm | 4.8 to 4.9 s | 0 | |
| SIGTERM | 5.1 to 5.3 s | 0 | 2.6 to 2.8 s |
| SIGKILL | 5.5 to 5.7 s | 0.3 to 0.5 MB | |

So the gain is small, and in a join this short the drain lasted about as long as the join. Its real use is a file
with one copy, without which the join fails. The default of 25 s fits inside Kubernetes' default grace of 30. It has
not been tried at full size.

A leading coordinator hands over first. From the signal until `status` answered took 0.06 to 0.07 s after SIGTERM,
and 1.2 to 1.3 s after SIGKILL.

## Retiring, and the witnesses

[A confirmed commit is safe](returning-coordinators.md) because the workers that witness it and the workers that vouch for a log
always overlap. Simply removing a worker would break that, since an old log still names it.

So a retiring worker first leaves the set of witnesses, by the same two entries as any other change of that set, which the model
check covers. Only then does it leave the roster. With `--force`, a worker that is absent counts as having witnessed everything,
on the operator's word that it will never return to vouch for an old log.

## The same address again

| Option | Trouble |
|---|---|
| Enrol whoever calls | The worker is still running when it retires, or its supervisor restarts it. It would be back at once. |
| Refuse the address for ever | Addresses are reused, and the list grows without end. |
| Refuse the same process, and any disk with a mark | Kept. Emptying the disk is how an operator says "this is a new one". |

The last 1,024 retired addresses are remembered. One that wakes later than that enrols as a newcomer, which is safe.

## A bounded roster

A retired worker's id goes to the next newcomer. Waiting for a moment with no job running was considered, but a busy
cluster has none. It is also needless: to a ledger, the newcomer is the old worker back with an empty disk, and its
word counts only by incarnation. So the roster is as long as the cluster was at its largest. Dead workers that nobody
retires still count.

## A wrong guess

The first version retired a worker once the catalog listed enough other holders. The simulator broke that in 6 of
3,000 seeds. In the two that were traced, a copy was abandoned when its job committed, and before it was synced. An
inventory then found the file, and it was listed. Now the holders that stay confirm their copies first, as for a
commit. That also finds a copy that has rotted.

After that, 12,000 seeds passed, in which 6,990 workers retired and 4,363 were dismissed from a drain. Another 147
drains ran out of time, and 810 retirements were called off. Chaos runs with seeds 1 and 2 made 277 joins, with 34
drains and 16 retirements among their faults, and found no violation.

Two other seeds blamed a retirement that was only copying over a slow link. The oracle now allows [the time that those bytes need](chaos.md#the-third-audit).

Repairs still count such a found copy without asking.

## A retirement starved by a join

Copies come from the holders that stay, since they are many and the leaver has one link. In seed 500017078 the holder
that stayed was also feeding a join. A copy of 1 MB was not done after 54 s, while the leaver idled.

To prefer the leaver was not tried: a bad link is a common reason to retire a worker. Instead a copy is judged once it
is 5 s old. If what is left would take twice as long as all of it would from the leaver, it starts again from there.
That happens once for a copy, and to one copy at a time. The worker in that seed now retires after 28 s.

## What a drain and a retirement wait for

As of release 0.2.

- **A worker** that no job needs exits at once. Otherwise it takes no new work, finishes the tasks that can end soon, and
  serves until others have scanned its files and copied its part of the unfinished result. If a join or a statement, running or queued, reads a file that
  no other worker will serve, it stays until that job ends. It never stays longer than `--drain-time` (25 s), so give your supervisor more
  than that. It also stays while every coordinator is down, so to stop a whole cluster during a join takes that long, or a second signal.
  The unit for systemd sets 5 minutes, so stop the workers first.

The worker may be running or dead, and joins may be running. It gets no more work, and its stored files and manifests are copied
elsewhere. It waits for the loads that were already running. Once the holders that stay have read their copies against the checksums, those of attached files too, it leaves the cluster's list of workers (the *roster*), and if it is running it exits
with 0. The retirement is logged, so it goes on if you press Ctrl-C or the leader changes. `--cancel` calls it off.

- While some stored file has no copy on a worker that is up, every retirement waits, since the worker may have a copy that it cannot show. The same holds while the catalog may lack
  tables that `lazyjoin recover` would find. Bring those back, drop the table, or use `--force`.
- `--force` accepts the loss. It still copies what it can, to two machines or two workers if the table's own rule cannot be met.
