# Coordinators that return

Code: `crates/control/quorum/src/rules`, `crates/common/model/src/witnesses.rs` and `crates/control/leader/src/cluster/witness_changes.rs`.
Model check: `crates/control/quorum/tests/model`. [The guarantees](../docs/reference/guarantees.md#nodes-that-return-with-old-or-empty-disks) state the promise.
The code calls an era an *epoch*, a founding a *bootstrap*, and a mark a *witnessed position*.

## The problem

A coordinator restarts with the same command line on an intact, an old or an empty disk. It cannot
tell an old disk from an intact one. Raft assumes that a node never forgets a vote or an entry.

The bad case is short. A commit is on A and C, and B lags. C dies, and A returns with yesterday's
disk. A and B are a majority, agree with each other, and lose the commit.

## Options

The first two were worked through on paper and not built.

**Keep the identity, and hold back its vote until it has caught up.** The leader must be told to
allow a log that goes backwards. A forgotten vote can give one term two leaders. With five nodes,
asking a majority of the others does not reveal a vote that is still in flight to the fifth. And when
a majority has forgotten an entry that the third node applied, that node's state has forked, which
openraft has no way to undo.

**A new identity only for an empty disk.** An old disk has all of the same troubles, and looks intact.

**A new identity at every start.** This won. No Raft node ever forgets, so openraft runs only in the
way that it was designed for. All that is unusual happens in one pure function, `choose_bootstrapper`.

## How it works

While a majority of the voters still runs, the leader adds the newcomer as a learner, and swaps it in
when it has caught up. Workers play no part.

Otherwise that Raft group, an *era*, is over. Its remaining members see that they can never elect a
leader, and take new identities too. A majority then founds a new era on the most up-to-date log
among them. This needs no agreement of its own. An identity enters one era at most, and an era needs
a majority of identities, so of two rival eras only one can run.

The founding goes ahead only if no worker's mark, and nothing that a coordinator has said it applied, is beyond that log, and one of these holds.

1. A majority of the coordinators each stand behind the log. A process that had caught up, and has run ever since, does so from
   memory, if it is one of that log's voters and [has stayed in touch](bug-n6-a-standby-and-a-sleeper.md#coordinators-that-were-out-of-touch), or if more than a bare majority ran on. Any other must hear enough of the log's own witnesses *vouch* for it, each with a mark that the log contains.
2. All coordinators and all of the log's witnesses have answered, and no disk or mark shows a fork. Too few may have vouched,
   because their disks are empty, but there is nobody left to wait for. Such an era is *unverified*, and a later mark that it lacks stops it.

The holder of that log is the founder. If it hears too few of the others, [a peer borrows its log](bug-f2-a-majority-without-a-leader.md#the-fix) and founds the era in its place.

A coordinator with an empty disk, or one of another cluster, fills a seat but offers no log. A log counts only among the coordinators that it
names, unless all of them have moved and brought their disks. It does not count if its own witnesses have all answered, and more of them belong to another cluster than to its own.
A coordinator without a log founds nothing, even for `init` or `recover`, while a coordinator outside its `--peers` says that its own cluster has a seat for it.
Coordinators also listen for 2 s, or 6 s if the log names no witness. That gives
every running worker the time to object, but nothing below depends on it. A bare majority also waits until it has been together for 5 s.

`init` is a founding with nothing to go on. It needs every coordinator present and blank, and no
mark from any worker after 2 s of listening. Only the first seat founds it, when any coordinator says that it was asked to.
At first whoever was asked founded. A client asks all at once, so a chaos run's logs show three eras
founded within a millisecond. None had a majority, and a fourth followed 2 s later.

An era's number is the high bits of its terms, so terms are about 10^18 and grow in leaps.

## Why a confirmed commit is safe

The log holds a set of witnesses. Of a set of n, the *write quorum* is w, which is two fifths of n, rounded up. The leader confirms a commit only
after these steps, in this order.

1. The commit is logged, which gives a mark.
2. That mark or a later one is synced on w witnesses, however long that takes. The leader also waits briefly for [more](witnesses-that-fail.md).
3. `Quorum::confirm` succeeds.

It also calls `confirm` between a worker's hello and its welcome. A worker keeps its newest mark, has one session at a time, and reports the
mark that it holds once it has connected.

A founding needs n - w + 1 vouchers, so one of them would have to be a witness of any commit that the log lacks, and that one objects. A worker
that has restarted has only its disk to go by, which may be old too. So with such vouchers it takes one more, if the set has one more.
The same goes for a process that is not in the *place* that the log has confirmed for its address, and a commit that such a process records takes one more witness.
[Bug N6](bug-n6-a-standby-and-a-sleeper.md#why-it-is-safe) has that part of the argument.

The set changes as Raft's own configuration does. A first entry names the next set, and is confirmed like a commit by both sets. Only then does a second entry put the
next set in force, and between the two everything needs both. So an old log with an old set is exposed too: the first change that it lacks was
witnessed by its own set. A worker joins once it has synced a mark. It leaves when it is retiring or has been lost for a second,
when `status` is about to show it as lost, or when a commit has been confirmed without it. Of three or more workers, the last two stay until one is down or misses a commit.

Two fifths is the most that lets two workers of five finish a join. Any fewer would make nearly every worker necessary for a restart.

## What a restart needs

| Witnesses | 1 | 2 | 3 | 4 | 5 | 8 | 10 | 400 |
|---|---|---|---|---|---|---|---|---|
| To confirm a commit, or to change the set | 1 | 1 | 2 | 2 | 2 | 4 | 4 | 160 |
| For a majority of the coordinators to restart, if the workers ran on | 1 | 2 | 2 | 3 | 4 | 5 | 7 | 241 |
| If the workers restarted too | 1 | 2 | 3 | 4 | 5 | 6 | 8 | 242 |

Workers that had been lost for a second or two under the last leader are no longer witnesses, provided that enough others were up to let them go.
A minority of the coordinators returns with no worker's help.

No safe rule does without these waits.

- A lone coordinator restarts while two workers of four are dead. Those two may have witnessed a commit while the others were away, and the
  coordinator's disk may be older than that commit. Nothing that it can hear differs from the harmless case.
- Two machines of three return, each with a coordinator and a worker. One may have been off during a commit, and the other may be on an old disk.
- Everything restarts but for one worker of three. That one and another may have witnessed a commit, and the other and the coordinators may be on old disks.
- Three workers of four die at once, and the fourth is asked to confirm a commit. If it did, coordinators that go back could later be
  vouched for by the other three.

In each case the error names the nodes, and [an operator can go on](../docs/operations/operating.md#when-the-cluster-waits-for-nodes) without them.

## The model check

There are two searches, and the real rules decide every founding and every confirmation in both.

The first trusts Raft within an era, and spells out all that crosses eras: restarts on any older disk, stale leaders, borrowed logs, late answers, clocks that jump,
and workers that are silent or were heard long ago. It checks that no two eras run at once and that a confirmed commit is in every era that runs. Its
witnesses are fixed, and keep their disks. Any of them may miss a commit. With intact disks, it also shows that any majority can go on unless
a write quorum of the witnesses is silent.

The second takes the barrier for granted, and is about the workers. It finds every way to confirm a commit while workers miss marks and the set changes.
For each log that lacks that commit, it then puts each node in each condition: silent, running, still in its era, restarted, on an old, an empty or
a foreign disk, or awake after a standby has had its address. It finds no loss outside the three cases that the guarantees name, and finds one in each of them. It also finds one with the rule of release 0.1 and a single
lost disk, and whenever a part of the rule is left out. It follows one founding, so the two searches together are an argument, and not one proof.

In the first search, each of these flaws loses a confirmed commit, which also shows that both counts are tight.

- There is no `confirm` after the marks are synced, or it is only Raft's read barrier, without the roll call.
- There is one witness fewer, or one voucher fewer.
- A coordinator votes at once from an old or empty disk.
- Coordinators that are all present take the workers' silence for consent.
- A leader welcomes a newcomer without a barrier.
- The founder writes its disk before it is elected.
- There is no `confirm` before a session, and a clock jumps back.

## Wrong guesses

- **Marks on a majority of the live workers are enough.** They are not. The workers that a
  coordinator can reach later need not include any of them. Nor is a majority of the roster, if it is lowered when workers are away: [that lost commits](bug-l1-empty-disks-vote.md). Nor is
  syncing the last step: a new era can be founded while the old leader is still handing out marks.
- **A founder may as well write its first snapshot at once.** The first version did, and passed every
  test on real disks. The search found the loss once it was allowed four eras. The old era wins the
  race after all, and the founder rejoins it from a snapshot that is older than the log it gave up.
  Now the founder's disk is untouched until it is elected.
- **What workers said since the process began is recent enough.** Not for a process that has helped
  to confirm commits since. With a clock that jumps back, such old reports vouched for a fork. A
  coordinator that retires now listens afresh.

## What is left

An era is numbered by the clock, or above every era that those present know of. If the clock has jumped back and they have all forgotten an era, the new
number can be lower than that one. Nothing confirmed is lost, and the leader [replaces the marks of the forgotten era](bug-a5-a-clock-that-jumps-back.md).
A node that was away throughout, and first shows such a mark or log during a later founding, makes that founding wait for an operator.

A lone coordinator with an old or empty disk has nobody to catch up from. It waits for `lazyjoin recover`.

## The waits and spare records of a confirmation

As of release 0.2.

- A commit is confirmed only once two fifths of the cluster's *witnesses* have recorded its position in the log on their disks.
  The witnesses are the workers, less those that have gone. That number is never lowered for a worker that is away, and the leader
  waits for a second worker too, unless all others are down. A full disk can be a witness. The leader also waits for a majority of all workers, but for 3 s at most if they fail
  or fall silent, and for 5 s in any case. With too few, fewer than two workers left and no commit waiting, a job fails when its stall timeout ends.
  With too few otherwise, the commit stays logged and unconfirmed. Clients wait at least 20 s more, in which dead workers are
  declared down. After that `join` exits with 3 and names the workers, and `job` fails in the same words, until those workers are repaired, started or retired with `--force`.
- A worker witnesses a drop only by recording it on its disk. It keeps spare files for 32 drops, which it only has to rename, and refills them when it has room. A worker that has none left
  and can make no file is no witness, and if too few are left the drop exits with 3 and names the disks that need room.
  A job's failure is recorded in the same way, and failures may take a quarter of the spares. One that too few workers can record exits with 3, and holds up nothing else.

A bare majority of the coordinators that has been paused or cut apart for over 4 s answers nothing until the witnesses have vouched for it, or one more coordinator that ran on has answered, since a standby may have had the address of one.
So does a lone coordinator after such a pause, unless its cluster is hosted.
If a coordinator runs on beside its standby, those promises let only one of them confirm commits. That holds even if one witness of several loses its promise with its disk.
Nor does the original answer from its old state. Before each answer, a leader *calls the roll*: it must hear from one more coordinator than a majority, or from as many witnesses as a commit needs. No clock takes part.
