# Workers that come and go

After twelve idle workers were shut down and twelve others started, nothing committed until five `retire --force`. Replacing two thirds during a job did the same. Every worker was a witness, and a commit needs two fifths of those.
Hosted clusters avoided that by four special cases in the leader.

## Who is a witness

The rules of the quorum are unchanged. A worker's `Site` now says whether it is ephemeral, and only stable workers enter the set of witnesses.

- **With no stable worker, the set is empty,** as it was in a hosted cluster. A flag for that was considered. It would say nothing that the workers' own flags do not, since stable workers that are down stay on the roster, and commits wait for them.
  The ephemeral workers that are up still record positions and manifests, and can object to an old log. The cost is that a restart needs every coordinator.
- **A stable worker's address is refused to an ephemeral one.** Otherwise one wrong flag would have it forgotten, and an attach would leave out its files.

## What an ephemeral worker may hold

A table on the cluster needs two copies that last. Giving such joins only to stable workers would waste the pool's processors. Moving the copies after the commit would break the promise of two.
So an ephemeral worker's copy does not count, in `Redundancy::is_met`. The scheduler already knew a holder that does not count, the one that names no rack: it makes two more copies, and the third is trimmed. The ledger, repair and retirement needed no change.
Hosted workers are the one exception, since their tables need not outlast them.

## Forgetting

Hosted clusters used to *retire* a worker that was down. That has every worker list its manifests, waits for witnesses, is held up by any table that lacks a file, and bars the process from returning.
`Forget` does none of that, so a wrong guess costs nothing, and it can come 2 s after the session ends. The id goes to the next worker.

Three other things grew or waited with turnover. A coordinator kept the reports of the first 16,384 addresses, and would then have ignored a new witness. Workers kept every address for `recover` to wait for. And the leader put off jobs while any worker had enrolled in the last 300 ms.

A new family of simulator seeds, from 100,000,000, adds up to 16 workers that die, or are away for long enough to find their id taken. Of 8,600 seeds, three hung. In each, one of only two stable workers had a disk that hung for good, and a commit waits for two.
The oracle allowed that wait only with fewer than two sound workers, and now counts the stable ones.

## Workers that join a running job

A split in object storage has three readers, who were replaced only when they died. So after a loss the survivors became the readers of everything, and their replacements could only join.
With Zipf keys that was hidden: a newcomer got a dead worker's id, and with it that worker's local hot set. Now the readers of every unbegun split are drawn again when a worker joins.

| Two thirds killed halfway and replaced after 5 s, over calm | Before | After |
|---|--:|--:|
| Simulator, standard size, uniform keys, three seeds | 1.79 to 1.81 | 1.32 to 1.33 |
| The same with Zipf keys | 1.43 to 1.45 | 1.42 to 1.45 |
| Testbed, 20 workers with 24 MB each at 20 Mbit/s, Zipf keys, one run | 1.75 | 1.75 |

The testbed's links then carried 1,396 MB, against 1,284 before and 766 when calm, so some splits are scanned once too often. The guess was that newcomers make the survivors look overloaded.
Moving a sound worker's scanned split only at twice its fair load left that at 1,394 MB, so it was not kept, and the cause is not known.

With one slow link and two of twenty workers killed, the simulator gives 1.19, and the small testbed 1.11.
With every worker replaced as the job was submitted, its last task ended 4.6 s later than in the calm run. The plan had been made before any worker was up, so it had no samples and shuffled a third more. Planning now waits up to 1.5 s for a worker, and the delay was 2 s.
A pool that grows from none, over minutes, still gets a plan without samples.

These testbed runs used a debug build on a busy machine. In both runs with every worker replaced, the leader then chose to merge the small files, which took 28 s and 118 s, and which it had not chosen in the calm run. In the second, it had taken the processors for the bottleneck.

## Notice

Draining already finished a worker's tasks, and served its runs until others had scanned them again. Sending the runs instead would move as many bytes as that download. So what is left to save is the second scan itself.
An ephemeral worker now tells the leader its `--drain-time`, and keeps its splits if the join is forecast to end within four fifths of what is left of that. A stable worker does not, since somebody is waiting to restart it.
With SIGTERM to four of twelve workers halfway through a join of 21.1 s, that took 23.6 s to 22.7 s, and the traffic from 1,606 MB to the calm run's 1,420, in one run each. Without notice, and a little later, it took 29.4 s against 22.6.

## Stable workers that were shut down

No command at all would be best, but is unsafe. Suppose that a clean stop gave a witness up. Old workers beside old coordinator disks are then bit for bit the same whether or not others committed meanwhile.
Either they may not vouch, and every planned restart of a cluster needs an operator, or a commit can be forgotten with no worker's disk at fault. The quorum model finds that loss (`stopped_witnesses_cannot_be_given_up_without_an_operator`).

So somebody must say that they will not return, and `retire --stopped` says it for all at once. It covers only workers whose draining the leader logged, since one that is merely down may be running behind a cut. Unlike `--force`, it gives up no file.
An idle worker now waits up to 3 s for the leader to note its stop. The model lets up to three of four workers be given up at any step, and finds no loss under the same conditions as before.

## What a review left open

A model that wrote none of this ran 1,555 joins of mixed priorities through 383 kills, pauses and changes of leader, with tables on the cluster and in a shared folder. Every join committed DuckDB's rows.
It found that a low priority [could starve](priorities.md), which is fixed, and these, which are not:

- Three seconds after all holders of a table have stopped, `retire --stopped` rightly refuses, but blames a lack of machines and suggests `--force`. `explain_stranding` probably counts workers that are silent but not yet down.
- For up to 3 s after the leader is lost, `status` can say that healthy workers do not answer.
- `segments` can list an ephemeral worker as a third holder.

Another found that the simulator excuses any commit that hangs in a cluster with no stable worker. No seed has such a cluster yet.

## What a departure costs

As of release 0.2.

A join goes on as long as some worker is up within its `--stall-timeout`. What a lost worker had uploaded to object storage stays. What it had only scanned or half joined is done again.

An ephemeral worker leaves `status` 2 s after its process has ended, or 11 s after its machine fell silent. If it was only paused or cut off, it comes back as a new worker.

On SIGTERM a worker takes no new work, finishes the tasks that it has, and serves what it has scanned until others have scanned that again. If the join will end within its `--drain-time`, it serves to the end, and nothing is scanned again.
