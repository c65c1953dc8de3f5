# A query's stages, and keys that stay whole

A [query](queries.md) is a list of joins. Each must have the four promises, and only the last may publish. A refresh already had parents, stages and views, so the question was how little to add.

## The last join is the parent's own

A refresh runs every join as a stage, and the parent then adopts the files. For a query that would have needed adoption for appends, replaced partitions and lists of files, none of which a refresh has.
So the parent keeps its own join, and publishes as any join does. Only its plan comes late.

It is submitted with a plan over empty views. That gives the result's columns, so the destination is checked before any stage runs. Every stage is resolved at the submission too, and a bad expression in the last one is refused at once.
`PlanLast` then replaces the plan. Each stage goes through the same planning as a submitted join, with size estimates, samples and a survey of its real inputs. The client's guesses only choose the shape of the query.

A name is a view, and a stage's files are added to it when it ends. So `UNION ALL` needed only the unifying of schemas that an attach does.

## One rule for running, freeing and repeating

A stage is wanted if the last join reads it, or a wanted stage that has no result. Wanted stages without a result run, and results that are not wanted get a tombstone.
After a loss, forgetting that one result makes its own inputs wanted again, back to the user's tables, which stay pinned. This is Spark's lineage, by whole stages.

The hard case is a loss while the last join runs, because the parent then needs a second plan.

| Option | Why not |
|---|---|
| Fail the job | It is the common case: most queries have two stages. A hosted cluster on spot machines would fail where a plain join goes on. |
| A second plan under the same id | A paused worker's late report names a split by its number, which now means other rows. Checksums would catch most of that, but not a number that is out of range. |
| Make the lost segment again | A task's rows have no fixed order, so the new file would have other splits. |

So the job takes a new id, and the old one gets a tombstone. Clients follow a job by its name. The id also names the job's folder in a store, but stages there are objects, which are not lost with a worker.
Stages that run at that moment are stopped too, which wastes a little and keeps the command simple. After eight losses, or in a job that comes from an earlier epoch, the stage that lacks the file fails at its stall timeout instead.

In a store, stages lie under the job's `_staging`, which every clean-up deletes. They stay until the job ends, since deleting earlier would need one more kind of request.

## One table, and whole keys

A stage with one table is a left join whose right side has no splits. The planner of tasks then sees a tiny small side, and keeps every row where it was scanned, with no new code.
With no key, rows get a constant one, since batches count their rows by their columns, and are routed in stretches of 2,048 by position. A global aggregate is one partition, which the ledger has one task cover even if there are no files.
A join with a condition, ASOF, firsts or an aggregate gets no twin tasks. Its bytes depend on the order in which blocks arrive, so twins would differ, and send their rows for nothing.

The first design had one flag for whole keys. But a further condition needs only the side that decides about the other's lone rows, and `ASOF` only the right side. So the plan has a flag for each side, and a left join with a range keeps its local hot partitions.
The scheduler divided splits in four places: halving, racks, groups and local hot sets. The ledger refuses the cover if a fifth appears.

## What the simulator found

Seeds from 90,000,000 put up to five stages before each join of another family, and the oracle checks each stage as it checks a join. The first 2,000 found no wrong result and no leak, and two joins that seemed to hang. Both had one key with most of a table.

- In 90001690, the task for that key pulled 4.5 MB from two slow senders. It was overdue, so it was raced, again and again, and every rival pulled the same bytes from the same senders. Nothing ended in 270 s.
  A task of over four ordinary ones, in a join with an uncut side, now gets one rival at most.
- In 90001006, one task and its copy rightly took longer for 125 MB than the oracle allows between two entries of a ledger. For a join with a hot key on an uncut side it now demands progress of any kind, as it does with slow processors.

Ordinary faults took both copies of a stage's file only 19 times in those 2,000 seeds, so every eighth seed now wipes all disks but one. That gave 29 repeated stages in 600.
Modelled workers read no objects and make no lookups, so only tests on real processes cover those.

A second review, by a model, found three of the oracle's allowances wider than their reasons. With all three narrowed, the 2,000 seeds still pass, so they had hidden nothing there.

| It allowed | It allows |
|---|---|
| long unlogged work beside any join with an uncut side, as most of these queries have | that only if the side has a hot key |
| any id in the status of a running query | only one that the query gave up after the request was sent |
| a query to wait for its stages without limit, while other jobs make progress | that only while one of its stages runs |

Two gaps remain. A modelled stage's result has no hot key, so only stages that read the user's tables meet one. And nothing checks that a result which is made again was really lost.

## Refresh

A step that works row by row keeps the algebra of a [refresh](refresh.md): each row of the result still comes from one key, and its class travels through the steps as a last column. Two things are new.
A lookup's table is not indexed, so any change to it means a full join. And an outer join finds the rows that have lost their last partner by the keys in the result's dropped files. A filter after the join may have removed those, so such a join is full when the big table loses a file.

Any other query runs its plan as the one stage of a full refresh. Its record has only its files, so the next refresh may replace the table, and can build nothing on it.
The steps that may be refreshed in part are listed, and not those that may not, so a new kind of step is safe by default.
