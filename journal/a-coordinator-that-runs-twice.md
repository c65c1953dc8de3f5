# A coordinator that runs twice

[N6](bug-n6-a-standby-and-a-sleeper.md#what-is-still-open) left five cases open. Two are now fixed, and three are assumptions of the guarantees.

| Case | Outcome |
|---|---|
| A lone coordinator on loopback is paused while its cluster moves to a copy of it | fixed |
| Coordinators that ran on confirm a commit that the standby lacks, and the standby goes on | it stops, and `recover` finds the commit |
| Coordinators that are cut off and run on answer from their old state | assumed away: no coordinator runs twice |
| A pause that no clock shows | the same |
| A node is resumed from a snapshot of its memory | assumed away |

## The pause on loopback

A lone coordinator needs the workers to vouch after a pause of over 4 s. One on loopback was exempt, since the kernel gives that address to one process at a time.
But a coordinator may change its address if it brings its disk, so the address never showed that there was no successor. The sleeper woke, and `tables` exited with 0 without the copy's table.

- **Know a coordinator by its disk, and not its address.** An id in `--data` is copied with it. The folder's inode tells a copy from the original, but only to the copy, and the sleeper's disk is as it left it.
  The copy could refuse to start without an operator, but it looks like a restored backup, which must start by itself.
- **Let the copy call the old address, and wait while something listens there.** A paused process still accepts connections, so this works on one machine. It fails when the copy is on another, and it forbids a restored copy of a whole cluster beside the original.
- **Delete the exemption.** This was chosen, and the other two were not built. The rule was already there for every other lone coordinator, and the exemption took with it a flag that workers could flip and a field of the hello.

It costs a lone coordinator on loopback what it costs the others: a restart takes 5 s and not 2 s, and after a pause it waits if it has lost two fifths of its workers. `lazyjoin local` has three coordinators.
Hosted clusters and joins with no cluster keep the exemption, since no successor continues their log. The case `a_lone_coordinator_on_loopback_that_slept_while_its_cluster_moved_does_not_answer_from_the_old_state` failed before, and holds unchanged.

## The commit that the standby lacks

The earlier entry suspected this from the code, and it is easy to provoke. A relay sends the workers to a standby for long enough to vouch, and then back to the original, where a load commits.
Five seconds later the standby bootstraps from its old log, on the strength of reports that are no longer true. When the relay turns to it again, the workers accept its later term and overwrite their positions.
With the released build, `tables` exited with 0 and lacked the load, and the cluster went on, with only a warning of an unknown manifest. In Paxos terms, a report was an answer to a prepare with no promise in it.

- **Make the vouchers promise.** The standby would confirm nothing until as many witnesses as vouch had recorded its epoch, and shown their last position in the same step. That prevents the fork.
  It needs the open promise in the log, so that it outlasts a leader, a new answer from workers, and a way out if a voucher dies in between, which is one more wait after every restart. It was not built.
- **Use only recent reports.** That shortens the window, and the loss in it stays silent.
- **Stop at the first worker that shows a position beyond the log,** as an epoch does for which too few vouched. But a worker that was away may rightly know of an entry that was never confirmed, so ordinary restarts from old disks would need `recover`.
- **Stop once a write quorum of the old log's witnesses shows such a position.** This was chosen (`has_predecessor_run_on`). The cluster then serves nothing until `recover`, which finds the commit by its manifests and deletes nothing.

The rule only adds a stop, so it cannot make a bootstrap unsafe. The quorum model checks both of its sides, over every old log of its searches with up to six workers, changes of the witnesses and moves: every confirmed commit raises the alarm
once its witnesses have called, and the workers that did not vouch never raise it by themselves. So it costs nothing while no coordinator runs twice.
The model refuted the first version, which wanted a quorum of both sets if the log ended in the middle of a change. The original can finish that change, and then commits with the new set alone.

It is detection and not prevention. Until enough of those witnesses have called, the standby answers without the commit, and can confirm commits of its own with the other workers.
Only the coordinator that bootstrapped the epoch knows the old log's witnesses, so the rule is silent once another leads or that one restarts. `status` then still reports the manifests that the catalog lacks.

## Why old answers remain

A lease from the witnesses would end them. A standby needs over three fifths of the witnesses, so a lone coordinator or a bare majority that still hears two fifths knows that it has no successor, and could refuse reads and job ids whenever it does not.
But the coordinator that is cut off receives exactly the messages of one whose workers have died. The lease would refuse both, and the guarantees promise the second that tables are still listed and read, and that its jobs fail with exit code 1.
Exempting failures does not help, since a job that the original fails can be one that the standby commits. Making the standby wait for an operator instead would break the promise that a node restarts with whatever disk it has.
So any rule gives up a promise in an ordinary outage, to guard against an operator who gives one seat to two running processes. Raft and Paxos assume that away too. The lease was not built.

What does hold is now a case: once the standby's workers have followed it, the original commits nothing with them, and leaves its epoch when they call.
A job id can therefore start again on the original, but not commit there, in the workers' stores or in a table's log, whose write waits for witnesses.

A pause that no clock shows is the same pair of histories. A node whose memory goes back is bit for bit one that has recorded nothing since. Their two expected failures could never pass, and are deleted.

## The issues that stay

| Issue | Why it only costs time |
|---|---|
| A5 | The coordinators wait, and name the node. Nothing is answered meanwhile. |
| Old lists of coordinators | `recover` exits with 1, changes nothing, and gives the way out. |
| Fatal files | One more worker dies. The job fails with the file's name either way, and stored files outlast a worker's death. |
| Local ports | `local` does not start, and names the port. |
