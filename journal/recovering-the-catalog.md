# Recovering the catalog

Code: `crates/client/src/recovery`, `crates/manifest`, `crates/catalog/src/recovery.rs`, `crates/leader/src/keepers.rs`,
`crates/quorum/src/rules/loss.rs`. Tests: `crates/cli/tests/binary/recovering.rs`.

## The problem

0.1 wrote a `manifest.json` beside each stored table, and nothing ever read it. When every coordinator's disk was empty, or
all were restored from a backup one commit old, the quorum rightly [refused to form](returning-coordinators.md), and went on
refusing. The only advice was to empty every worker too.

Reading the code showed that a command alone would not have been enough.

- A manifest did not say when it was committed, and nothing on a worker recorded a drop. A worker that had been away during a
  drop would have brought the table back.
- The three keepers of a manifest were chosen once. Copies of the data were repaired, but the manifest was not, so a table
  that lived long enough would have had none.
- The manifest was the model's types as serde happened to write them, with no version and no checksum.
- Attached tables had no manifest.
- Coordinators that all start on a backup before any worker is up trust their disks after 6 s. A job that is running in that
  backup may have committed since. If the leader then fails it, the tombstone deletes a confirmed table.

## The decisions

The alternatives below were worked through on paper. Only the chosen ones were built.

**The client looks, and the leader only logs.** The leader could have asked the workers in their sessions. But then a dry run
needs a quorum, and to form one overwrites the workers' marks, after which the coordinator with the newest disk can no longer
simply be started. So the command asks on the workers' data ports, with the nodes' keys. The decision is one pure function,
and nothing has to survive an interruption.

**The cluster keeps its id.** A new id would need every worker to be told to accept it, including those that are absent. With
the same id, the recovered quorum is just a later era, founded on the best log there is, with its history continued through
the workers' marks. Workers follow it as they follow any later term. An old disk that turns up joins it as a learner, and a
majority of old disks is stopped by the marks, as before. Every coordinator must be present, since an absent one may have the state.

**The doubt is in the founding snapshot.** If it were logged afterwards, a leader could act on the old catalog in between. A
catalog in doubt forgets its running jobs without tombstones, and forgets its tombstones and its leftovers in S3. Its leader
serves no client, and neither repairs nor deletes, until the command's last step.

**A late mark also raises the doubt, but only in an era that was founded on trust.** When enough witnesses have vouched
for a log, a later mark can only be of an entry that was never confirmed, and to stop the cluster for that would cost promise 3.
When nobody has vouched, the leader logs the doubt before it welcomes that worker.

**Drops are recorded, and not the list of tables.** Workers could have kept the whole list of names with each mark, and
recovery would take the newest. That list would be overwritten by any leader with an old or partly recovered catalog, which
destroys the evidence just when it is needed. A record of a drop only ever adds knowledge. It is an empty file that travels
with the mark, so it is on every worker that witnessed the drop before the drop is confirmed.

**A recovery makes no tombstone.** A version with a record of a drop loses its name, and keeps whatever files are left. When
two versions have one name and neither has such a record, the older is kept as `NAME.VERSION`. It may have been replaced, but
it may equally be a table that was missing after a first recovery, whose name a user then took. The order of two versions is
the era of the last recovery and then the catalog's sequence. For manifests of 0.1 it is the file's time, which is a guess,
and is why the loser is kept.

**A table with a lost file is listed.** It is then like any table whose holders are gone: `tables` says so, readers get an
error, and a worker that returns with the file makes it whole. To leave it out would let an older version take its name.

**Ids need no care.** Job ids and the first serial of each term are random, so a backup has no counter that could run behind
the stores. Worker ids are positions in one roster, so manifests name their workers by address.

## What is left

- None of this is in the model check or the simulator. The chaos run ends most clusters with the loss of all coordinators, but
  with no job running. Its first 19 such recoveries, from empty disks and from backups, each gave exactly the versions that there were.
- The roster was taken from the newest manifest that is found, so an absent worker that had joined later was not missed. That has [since been fixed](bug-new-a-recovery-overlooks-a-new-worker.md).
- A table whose three keepers have all lost their disks before one was replaced is reported only as files of no table, since
  it cannot be told from a job that never committed. Nothing deletes such files.
- In an era founded on trust, a worker that did not witness the missing commit raises no doubt. If the old leader has already
  failed that job, and such a worker arrives before any witness does, it deletes its copies of the job's files. That was [fixed as L3](bug-l3-forgotten-commits-deleted.md).
- A second quorum at other addresses, which is still running on the old state, is fenced out only by its lower term. If it founds
  a later era while it hears no worker, workers that can still call it would follow it. Switch the old coordinators off.

## What a recovery knows again

As of release 0.2.

The command asks every worker for its manifests and its files, has the workers read those files against their checksums,
and then forms the quorum's catalog from them. The cluster keeps its id. Until the command has run to its end, the cluster
serves no client and deletes nothing, so it is safe to interrupt and to run again. The checksums take as long as the fullest
worker needs to read its store. `--skip-checksums` checks only the lengths, and every later read still checks the bytes.

| What | After a recovery |
|---|---|
| A drop or a replacement that was never confirmed, and that the cluster went on without | Takes no effect. If an earlier release left traces of it on workers, you choose. |
| A job whose table was dropped or replaced, or a refresh that ended as `unchanged` | Never runs again, if any worker that witnessed that answers. Its `--job-id` is refused with exit code 2. Each worker remembers the latest 20,000, and apart from those, as many ids that were generated. Every 5 s a worker takes over the latest records that its disk lacks, if it has 1,000 inodes to spare. |
| A job that failed or was cancelled | Never runs again either, on the same terms, and `job-id-for` goes on to the next try. Failures have a limit of 20,000 of their own. The state of a job into object storage is `unknown`, since only its table could show a commit from elsewhere. |
| The roster | Has the workers that answered, those on the list that each of them keeps, and those in the newest manifest or the backup. Retire again any that were retired since. |
| What each `--input` has been | Is known from the workers, so an attach still notices a disk that is not mounted, unless that worker's `--data` was lost too. An input that you had accepted may need `--accept-input` once more. |

The cluster never deletes a file only because its log does not know it. So coordinators that went back by a few entries can
leave the files of a job that they have forgotten. On a healthy cluster too, `lazyjoin recover --dry-run` lists such files, and

After a `replace-coordinator`, start the present coordinators, even if the backups are from before it. `recover` has them take
the present list from the workers, once all on it are up. A dry run does that too.

Workers record each answer before the command succeeds, even on full disks, so no later recovery asks again or gives a name back.
A version that was committed since the last recovery keeps its name against all others, with no question.
A disk stops being blank once its worker is in a cluster that needs no recovery, and some worker has the manifest of each table. After a recovery that exited with 3, a new worker counts as blank until one exits with 0.
