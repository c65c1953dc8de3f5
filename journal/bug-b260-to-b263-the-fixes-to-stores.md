# B260 to B263: what a second model found in the fixes to zones, own inputs and outcomes

**Found by** a model that had written none of those fixes, on real processes with stand-ins for the store and the catalog.

## B260: a stated zone moved partitions that were in UTC

[K14's fix](bug-k14-partitions-with-no-zone.md) knows that a value such as `10:00:00.000000` is from delta-rs, and in UTC. But it used that only if no zone was stated.
In a table that both delta-rs and a Spark in Los Angeles had written, the zone must be stated. Both kinds were then moved by eight hours, and `--replace-partitions` for 18:00 also erased the rows of 10:00, with exit code 0. Commit c19fc0fc did the same.

Such a value is now UTC whatever the zone. Spark itself would move it, but the instant that was written is the right answer. One with a sixth digit other than zero still cannot be told from Spark's, and goes by the stated zone.

## B261: an Iceberg input under a second name

[B220's fix](bug-b167-a-version-number-is-reused.md) knew a table that was made again only by the name that had read it. We attached a table as `alias.db.t`, or by its folder, made it again with one more row, and replaced `lake.db.t` from the attached name. The row was erased, with exit code 0.
So it was after `SET LOCATION`, once the attached snapshot had expired.

| Option | Verdict |
|---|---|
| Look the input's name up again, and compare the tables | It is exact, but an attached table keeps only a hash of that name, and the job would need every input's catalog to answer. |
| Any input with files in the destination's folder | After `t` is renamed and a new `t` is created, both can have one folder. To restore `t` from the old one is ordinary, and would be refused. |
| Hash the catalog's address, not its name | A changed address would then hide the table. |
| **Compare with every name that the destination has** | Chosen. Those are its name in each configured catalog with the same address and warehouse, in any case of letters, and its folder. |

A table that is written by its folder has no other names to try, but there a folder has only one table. So an input with files in it is its own, and the leader now sends one file of every input.
A former location now counts whether or not the snapshot is still there.

**The cost.** A copy that still names metadata at the original's location cannot be told from the original after a move. It is replaced from the original only by naming a snapshot.

**What is left.** Two catalogs with different addresses are taken for two services. A table that was made again under another name is another table. So is one that was moved and renamed, once it lists no metadata and no snapshot from its former location. [A later fix](bug-b261-an-inputs-name-is-looked-up-again.md) ends the first and the last.

## B262: a gateway's 499 was taken for the catalog's refusal

[A refused commit](answers-of-stores.md) had just begun to fail its job, and any status from 400 to 499 counted. Gateways use 460 and 499 for a request that was cut, which the catalog may still carry out.
We answered every commit so. The job exited with 2, and the first request then landed. Only 400 to 422 count now, and the rest end as `unknown`, as they did in c19fc0fc.

The same trial held a first request, and refused the later ones after a restart of all coordinators, a restart of all workers, a slow answer or a 504. Each exited with 3.

## B263: the promise of exit code 1 said too much

[The new promise](true-outcomes.md) was that an id which exited with 1 is never published. With no cluster, a repeat committed after a conflict, a stall and an interruption.

That is no false outcome. The failed command left nothing that could land, and running it again is how a task is retried there. To refuse the repeat would need a record in a store that may be the very thing that failed, and exit code 3 would hide every ordinary failure.
So the guarantees now say that only the coordinators' log remembers a failure.

**What is left.** A repeat also committed after every coordinator's disk was lost and `recover` had run, as the manual of `recover` says. Witnesses record how far the log went, and not which ids failed.
That is a false outcome on a lasting cluster, and has [since been fixed](bug-b263-workers-record-failures.md).

**The fix that we first proposed.** Workers already keep the ids of dropped and replaced tables, which `recover` then refuses with exit code 2. A failure would be recorded there too, and would count as witnessed only once that record is synced.
It would cost each failure a synced write on the witnesses, and failed ids would share the bound of 20,000.
