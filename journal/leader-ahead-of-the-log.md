# The leader runs ahead of its log

## The problem

Placement makes a decision for every event, and many decisions change the ledger. If each waited for
the quorum, every piece of state would need a twin: accepted and about to be accepted, retired and
about to be. Those in-between states are where production shuffles have had their wrong answers.

## Options

1. **Propose, wait, then act**, with pending states in placement.
2. **Apply at once to the leader's own copy of the catalog, and log behind.** Only one leader
   proposes in a term and commands are deterministic, so the copy is exactly what the log will
   become. If the term ends, the copy is thrown away with the rest of the leader.

Only option 2 was built.

## What must still wait

An order to a worker can always be undone, so orders go out at once. Three things cannot be:

| Effect | Waits until |
|---|---|
| storing anything for a new job | the job is logged, or its data could never get a tombstone |
| a reply that names a table or an outcome | logged, witnessed by workers, and the term confirmed |
| a deletion | the same |

All of that waiting is in one file, `crates/leader/src/log.rs`.

A batch names its place in the sequence of commands. So when a proposal's outcome is unknown, the
server proposes it again and needs no other recovery.

## What a leader owes must be in the log

Before a commit is confirmed, three holders store its manifest. At first only the leader's memory knew
that this was due. If it was lost just after logging the commit, the next leader confirmed a table
with no manifest beside its data. A review found that by reading; no check looked for the file.

Storing the latest manifests again in every term would put megabytes on a new leader's link when it
is busiest. So the catalog lists the tables that are *unkept*, and an entry that nobody waits for
strikes each off. A leader that inherits one waits for the workers to find it before it confirms anything.

## A wrong first idea

Segment ids were to be the term in the high bits and a counter in the low ones. Terms grow in leaps
when the quorum is refounded, and a counter kept in the log could repeat if an accident lost entries
that no worker had witnessed. Two different files would then share an id. Each schedule now numbers
its claims from a random base.
