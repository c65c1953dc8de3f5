# A coordinator that runs twice

[N6](bug-n6-a-standby-and-a-sleeper.md#what-is-still-open) left five cases open. Two are now fixed, and three are assumptions of the guarantees.
Those were later taken up as [K11](bug-k11-a-replaced-coordinator-answers.md) and [K2](bug-k2-a-snapshot-of-memory.md).

| Case | Outcome |
|---|---|
| A lone coordinator on loopback is paused while its cluster moves to a copy of it | fixed |
| Coordinators that ran on confirm a commit that the standby lacks, and the standby goes on | fixed: the standby does not go on |
| Coordinators that are cut off and run on answer from their old state | assumed away: no client asks them |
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

- **Use only recent reports.** That shortens the window, and the loss in it stays silent.
- **Stop at the first worker that shows a position beyond the log,** as an epoch does for which too few vouched. But a worker that was away may rightly know of an entry that was never confirmed, so ordinary restarts from old disks would need `recover`.
- **Stop once a write quorum of the old log's witnesses shows such a position.** This was built first, and is deleted. It was detection and not prevention: until enough witnesses had called, the standby answered without the commit and could confirm its own.
  And only the bootstrapper knew the old log's witnesses, so the rule fell silent once another coordinator led.
- **Bootstrap, and confirm nothing until the vouchers have witnessed the new epoch.** This was the first sketch of a promise. The open promise would be in the log, so that it outlasts a leader, and the catalog, the leader and the simulator would all get a new kind of wait.
  It also has a hole. The original takes a worker's later position for a clock's jump, and lowers it, as long as the other witnesses still follow. The standby could collect its witnesses one at a time while that happened. It was not built.
- **Have the vouchers promise before the bootstrap.** This was chosen (`rules/promises.rs`). It is the prepare of Paxos.

The chosen bootstrapper picks the epoch's number, and every pending coordinator answers a hello with it. The worker ends any session, keeps the number in the name of a file, as it does its position, and says hello again. It refuses earlier leaders from then on.
The bootstrap needs as many promises as vouchers, by the same function. A promise that is not synced counts like a report from a disk, of which it takes one more, so one broken disk does not hold up a restart.
Nothing changed in the catalog or the leader. A voucher that dies before it promises is named like any silent witness, and `recover` goes on without it.

Three things were not in the sketch.

- **The promise must name the new epoch, and not the old one.** "Epoch 5 is over" needs no number to be agreed. But the original can bootstrap epoch 6 and commit there, while the standby holds its word on 5.
  For the same reason a bare majority that remembers its log now needs promises too.
- **A promise can outlive its standby.** That worker would refuse the original for ever, and releasing it is unsafe, since the standby may only be cut off. So one such promise ends the epoch, and the next is numbered beyond it.
- **Lowering a position after a clock's jump takes back its promise,** so it must not rest on failure detection. It used to ask whether a quorum of witnesses seemed live. It now needs their echoes of heartbeats that were sent after the worker first called.

A restart costs one more hello from each worker, which is 0.1 to 1.5 s by how long they have searched. The quorum model tries every old log of its searches with every subset of promisers, while all others have left stale reports.
A promise that is rolled back with its disk, while the original still runs, can be broken. Tolerating that would take one more witness for every restart.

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
