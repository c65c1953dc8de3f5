# A table has one history

## The problem

An edit commits as a replacement of its table, and older code took it that a replacement owes nothing to the past. An independent review by a model found
what follows: a drop that left its table ([B601](bug-b601-drop-left-the-table.md)), inserts that revived a table or doubled a key
([B602](bug-b602-insert-revived-a-dropped-table.md), [B603](bug-b603-racing-inserts-doubled-a-key.md)), and repeats that confirmed lost rows or ran again
([B600](bug-b600-repeat-confirmed-rows-that-were-gone.md), [B604](bug-b604-append-doubled-after-recover.md)). The simulator had missed them, since no seed dropped or
replaced a table between its edits, and its oracle for drops was the code's own rule.

## The design

Each version has a `Lineage`, in the catalog and in its manifest. Each job states an `Expectation` as it starts, and its commit checks that in one function.

| The job | Expects | Its version |
|---|---|---|
| a load, an attach, or a `--replace` from other tables | nothing | begins the table anew |
| a blind `--append` or `--replace-partitions` | nothing | continues whatever it finds |
| an `INSERT` that does not read its table | the `origin`, for whose columns it was compiled | continues it |
| any job that reads its table | `rows_of`, the version since which no row has changed | continues it |

`applied` lists the jobs that a version contains, with their counts and a digest of their arguments.

## What else was weighed

None of these was built.

| Option | Against it |
|---|---|
| Only an id for each table | `recover --choose` can keep the id and lose an append. |
| Ranges of the log in place of a list of jobs | They take no room, but a recovery also needs the jobs' names, which nothing else has in time. |
| Hold a commit back until the one before it is confirmed | Every append would wait for a round of witnessing, and a repeat after a replacement would still be wrong. |
| Whole requests in the list | Several times the size. A repeat brings its own request, so a digest is enough. |
| Every id for good | Each commit writes the list. It keeps 10,000 chosen ids, as the catalog does, and 1,000 generated ones, and says if it has let go of any. An id that has left never runs again, but its repeat exits with 2. |

## The upgrade

Replicas take their snapshots at different points, and replay the rest of their logs with the new code. If replayed commits gained a lineage, the replicas would
differ. So only a job whose `Submit` states an expectation makes one, and the old check stays for the verdicts of old commands.

A version with no lineage has its list read from the jobs that the catalog remembers: back through those that kept rows or [read the table](bug-b840-an-earlier-compaction-disowned-an-append.md), to the first that did neither, was dropped or was recovered.
The first new edit stores that. Its tests start on the folders of release 8c22211a itself, which had appended to tables, deleted and updated rows by vectors, and replaced and dropped tables.

## What it costs

An entry takes about 140 bytes of a manifest, by its fields' sizes, which is about what one file does. So the list of a table that is only appended to at most doubles its manifest.
At its bounds it is about 1.5 MB, which every commit of that table copies once and sends to three workers. No time was measured.

## The checks

- The simulator's `HISTORY_SEEDS` race appends, inserts, rewrites, replacements, drops and repeats under faults. `oracle/batches.rs` models a table as a set of batches, for every family of seeds.
- `client/recovery/histories.rs` adds recoveries, with the real plan and leader, one worker, and three records of ended versions.
- `oracle/recoveries.rs` loses the coordinators in a side branch, whenever a disk's records change, and runs the real plan and a real leader on the simulated disks. Those keep three records of ended versions.
  Each table must come back as confirmed or later, and each repeat must be answered as the model says. None of 600 seeds failed.
  The run does not go on from a recovery, since the oracle's other checks rest on one log. Trials end once a disk has lost its records.
- The audit's `rival_droppers` races appends, inserts, replacements, drops and repeats on real processes, and seeks one order that fits their times. On 8c22211a it found none, in both of two rounds.

Three patches in `testing/planted` put the old rules for repeats, appends and drops back, and those seeds catch each. At first only one seed in 300 caught the drop, since
a simulated client sent it right after its look-up. Some now pause in between.

The suite runs 300 of those seeds. Of the next 1,500, none broke the serial order, but eight broke another promise, each by a plain append under faults. Five of them pass by now, which may only be another timing. These are open:

| Seed | What its trace shows |
|---|---|
| 56001008 | One disk is full and another gives errors, so the append cannot end. It cuts the same file again every so often, and its time of standstill then starts anew. |
| 56001602 | The only holder of a recut file sends 5 kB/s, and its 2 MB are still on their way. The oracle counts no progress for a copy of such a file, so this is slowness and no hang. |
| 56001496 | One worker's inbound link is slow, and segments are still being accepted. Why the oracle sees no progress was not found. |
