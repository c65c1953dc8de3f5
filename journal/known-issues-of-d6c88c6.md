# The known issues of commit d6c88c6, in full

The README of that commit gave 2,934 of its 4,130 words to these 26 issues, and a new reader met them before learning what the product does. The manual now has
[one short table](../docs/reference/known-issues.md) of those that are still open. This is the full text as it stood, since it names the runs in which each was seen and the parts that had no test.

Each of these has a test that is expected to fail. [Some of their parts](#what-has-no-test) have none of their own. The numbers are those of [the journal](README.md).

- **N6. A lone coordinator, or a majority, that is cut off and keeps running can answer from an old state, if a standby has the address of one meanwhile.** So can one that slept while all of its clocks stood still.
  `tables` then exits with 0 without the tables that the standby confirmed, and a `--job-id` that has committed can run again, until over three fifths of the workers have called.
  To judge by the code, workers that never saw the standby could also confirm commits for the old state, and it can then take `recover` to go on.
  A node that is resumed from a snapshot of its memory can also help coordinators on old disks to forget a commit. [No rule can tell](bug-n6-a-standby-and-a-sleeper.md#what-is-still-open) these cases from harmless ones.
  A lone coordinator at a loopback address also answers from its old state if it was only paused while its workers were restarted with the address of a copy of it.
  Stop a node's process before another takes its address or a copy of its disk, and never resume a node from a snapshot of its memory.
- **A2. `attach` cannot know of a worker that has never reached the cluster,** and exits with 0 without the files that only it has. Pass
  `--min-workers N` with the number of workers that you run. [No fix is possible](bug-a2-a-worker-that-never-started.md) without that number.
  Nor can it always [know of a disk](../docs/guide/attaching.md#what-it-cannot-know) that its worker has never seen mounted, or of an `--input` that it was never given. Keep each file on two workers and pass `--min-copies 2`, which notices one such disk.
  After `recover`, only a worker's own `--data` tells what it has seen. So a disk [counts as never seen](bug-new-a-recovery-forgets-an-input.md#what-is-still-open) if that was lost together with the catalog, or if the worker died within a second of seeing its first file.
- **F9. With 5% of links at a tenth, a short join can take more than 1.5 times as long.** The result is still right. Of the last 18 joins of 3 s that were timed, five passed the bound, the worst at 2.24.
  So did joins of 18 s on 40 workers at 2 Mbit/s, at up to 2.37, when links slowed both ways and a file had both of its copies behind them. Earlier builds also passed the bound with 400 such workers,
  and with 20 workers of little memory on one shared disk. Give a small join fewer workers, and each worker a disk of its own. [The runs](bug-f9-slow-links-and-short-joins.md#where-it-stands) say which joins kept the bound.
- **L9. A `--job-id` that release 0.1 committed to a Delta table can run again if that commit is cleaned out of the table's log before any later release commits there with a `--job-id`.** With `--replace` it then writes
  a new version. 0.1 wrote the id [nowhere else](bug-l9-unread-commits.md#the-ids-of-release-01). Run one such join soon after upgrading, which records the old ids for good, and do not retry older jobs.
- **Defect 1. A mounted part of a table can be read as plain Parquet, deleted rows included, if the table's own folder is mounted nowhere on that machine or in that container.**
  A partition of a Delta table then [cannot be told](defect-01-tables-read-as-plain-parquet.md#what-cannot-be-known) from plain files, unless `deltalake` wrote it. Iceberg's `data` folder is recognised. Mount a folder above the table.
  The same goes for [other files whose log is out of sight](../docs/reference/joins.md#tables-with-a-log), such as those under Iceberg's `write.data.path`. Name the table, and not a folder of its files.
- **F1. With a stall timeout of seconds, a join can still be failed as stuck though it has enough workers,** if [several faults must be found in turn](bug-f1-healthy-joins-failed-as-stuck.md#the-last-three-seeds) within that time.
  It was seen at 5 s with two workers that deliver no data, and at up to 30 s with cuts beside full disks. Run it again, or keep the default timeout.
  It was also seen at 120 s where the only workers with room on their disks had links [fifty times slower](bug-new-tasks-go-round-among-full-disks.md#what-is-still-open) than the others. Make room, or stop the full workers.
  A scan or a task that takes about a stall timeout can also [use it up by failing once](bug-f1-healthy-joins-failed-as-stuck.md#long-work-that-fails-once), as after a disk error. Give a `--stall-timeout` well above the time of one.
  With HDFS, or outside Linux, an upload also shows its progress only in parts of 5 MiB, so a join over a very slow link can be failed as stuck while its bytes move.
  Give it a `--stall-timeout` in which one part [can arrive](bug-f1-slow-transfers.md#what-is-not-measured).
- **F8. A join into object storage that fails after a majority of the coordinators has restarted under it leaves there the files that it had made ready to commit.** If it was to create its table, or writes to an Iceberg table that has expired snapshots,
  all its unpublished data files stay. With `--layout` or an Iceberg catalog they stay even if it commits. No reader sees them. The table's own full vacuum, or its removal of orphan files, deletes them.
  With no restart, a job that fails on a cluster leaves its data files if the store is too full to take even an empty object, or if the job lost its race with another writer and one of its writes [arrived late](bug-new-a-cluster-deletes-what-its-copy-committed.md#the-attack-on-the-flags).
  A worker that dies during a clean-up can also [leave an empty object](bug-new-a-withdrawn-clean-up-leaves-its-notice.md#the-fix). A job that ended as `unknown` keeps its unpublished files, even once a repeat has found its commit.
- **Two copies. A join into object storage that is cancelled or times out on one cluster can be committed by a restored copy of that cluster, if both run.** The first reports exit code 1, also to a repeat, although the table has the whole result.
  A run under a new `--job-id` would then append it again. [No fix is possible](bug-new-a-cluster-deletes-what-its-copy-committed.md#the-report-of-the-original), since a job must be able to fail while its store is down.
  Stop the original's nodes before you start a restored copy. If both did run, ask both for the job, or look for its id in the table's history.
- **Lost counts. A repeat that finds its job's commit in a Delta or Iceberg table can report `null` for both counts of `matches`.** That is so with no cluster, on a cluster that has no record of the first run's intent,
  and for a job that ended as `unknown` 50 or more jobs ago. The rows and their count are right. The table [does not record](bug-new-unknown-is-never-committed.md#the-counts-of-matches) those counts, so keep the first run's summary.
- **N4. A cluster that loses over three fifths of its workers at once commits nothing,** although two workers could do a job. Tables are still read. A job exits with 3, and commits once they return.
  A commit also waits when one of only two workers has a hung disk or has just gone down, and a load that has yet to begin its upload then fails after its stall timeout. `retire` can wait for such witnesses too, and so can the news of a failure, if one of the last sends heartbeats but hears nothing.
  It takes one worker more if one of those that are left was rebooted or replaced just as the others went.
  Coordinators that restart while too few workers answer do not lead: after a restart of every node, a cluster of up to five needs all of them.
  The same wait meets a lone coordinator or a bare majority that was paused or cut apart for over 4 s, or whose wall clocks all jumped forward by as much. Nothing is lost, and the error names the workers
  to start. If they are gone for good, use `retire --force` or `recover`. [No safe rule](bug-n4-too-few-witnesses.md#why-the-rest-cannot-be-fixed) avoids these waits.
- **A5. After the coordinators' clocks have jumped back, a restart of their majority can wait for an operator.** It takes a node that was away since before the jump, and that
  returns during the restart with a position which no coordinator remembers. The error names it. Stop it, restart the coordinators, and start it once they have a leader.
  [No safe rule](bug-a5-a-clock-that-jumps-back.md#what-is-still-open) avoids the wait.
- **Old lists of coordinators. `recover` cannot run on coordinators' backups from before a `replace-coordinator`.** They wait for the one that was replaced, and the command exits with 1. Nothing is lost.
  Move every coordinator's `--data` aside and run it again, as the error and [the guide](../docs/operations/operating.md#recover-from-the-loss-of-every-coordinator) say. [Going on without that coordinator is not safe](bug-new-backups-from-before-a-replacement.md).
- **A7. Some joins that cannot finish take many times `--stall-timeout` to fail,** since they first scan and join what they still can. That is so if the only holder of a file has a full disk,
  or if a disk has room for a small file but for no segment. Cuts between some of the workers can do the same, beside full disks or hung threads. `cancel` ends the join at once.
  A job whose large Delta or Iceberg table hangs partway also fails late while other large tables want its workers' memory, since it [may begin again about 50 times](bug-new-metadata-kills-every-worker.md#the-attack-on-giving-way).
  A join that lacks live workers, two that can write and reach each other, or a holder that they can reach, [fails in time](bug-a7-a-doomed-join-fails-late.md).
- **A8. `--placement even` can take ten times as long and more when a few of hundreds of workers have slow links.** It gives each of them a full share, and every other worker
  sends it requests. Use the default placement, which [moves that work away](bug-a8-joins-that-crawl.md).
  Under any placement, a join can also crawl when it must use a slow disk or share slow processors, or when its fetches and copies share a scarce rack uplink. It keeps advancing, but
  [can go minutes without a segment accepted](bug-f1-healthy-joins-failed-as-stuck.md#the-last-failing-seeds). Replace the disk, or retire its worker.
- **Late retirements. `retire` can take much longer than the worker's own files need,** since its copies [wait their turn](bug-f1-healthy-joins-failed-as-stuck.md#the-last-failing-seeds)
  with running joins and with repairs, on slow disks or uplinks. Nothing is lost. Retire a worker when no join runs and no table is short of copies.
- **Local ports. A stopped `lazyjoin local` cannot start again in its `--data` while another program has one of its ports.** A node is known by its address, and
  [nothing keeps the ports](bug-new-two-local-clusters-choose-one-port.md#what-is-still-open) of a stopped cluster. Another local cluster takes one about once in 800 starts. The error names the port, and nothing is lost. Stop the other program first.
- **C5. Once reads hang in 64 top folders of a worker's `--input`, or in 32 folders beside a sound one, there or under `--shared`, the sound one waits too.** A dead mount
  [keeps the threads](bug-c5-input-disk-hangs.md#what-is-still-open) of the calls that met it. Joins use the other copies, and `cancel` is answered. Restart the worker, and keep mounts that can hang together under one folder.
- **C8. A few very long lists of files take a worker of little memory past `--memory` plus 64 MiB.** They are about half a million files that one worker scans,
  and one folder of as many that a glob lists in HDFS. An Iceberg manifest that `--replace-partitions` writes again is held whole too, and so is a table's manifest.
  Add workers or name the folder itself, and otherwise leave the machine [some room for each file](bug-c8-long-lists.md#what-is-still-open).
- **Fatal files. A file that kills a worker kills one more if the leader is lost at the same moment,** before it has [logged what the first was reading](bug-new-tests-after-one-stall.md#a-leader-that-is-lost-with-a-worker).
  The job still fails with the file's name, and nothing is lost. Run workers under a supervisor, and keep coordinators out of the workers' containers.
- **Wide joins. Several joins of very wide tables at once can take a worker of little memory past `--memory` plus 64 MiB.** Three of 1,000 columns [took a worker of 16 MiB to 94 MiB](bug-new-wide-joins-at-once.md), in a build for tests.
  Run such joins one at a time, or leave the machine more room.
- **Long texts. A filter or a key that makes several copies of a text near the row limit can take a worker of little memory past `--memory` plus 64 MiB.** `lower(v || v)` on 8.7 MB
  [took a worker of 16 MiB to 99 MiB](bug-new-keys-and-constants-multiply-a-batch.md#what-is-still-open), in a build for tests. Leave the machine room for four more copies of the longest text.
- **Slow stores. A large Delta or Iceberg table whose store is slow, but never silent for 4 s, makes the other large tables on its worker wait for its whole listing.** The worker [has memory for only one](bug-new-metadata-kills-every-worker.md#what-is-still-open),
  or for two from a `--memory` of 272 MiB. Small tables do not wait for it, and another worker is asked after 5 s. A large table whose store is silent for over 16 s at a time instead begins again for as long as other large ones keep coming.
  Many large tables that are all late [take minutes](bug-new-metadata-kills-every-worker.md#the-attack-on-giving-way), and a dry run into one can fail as stuck. A Delta log that has had to give way keeps its memory until its next read. Give the workers more memory.
- **Late writes. If a Delta table, or an Iceberg table with no catalog, is deleted and made again while a commit to it is on its way to the store, that commit can land in the new table.** It takes a new table that has got exactly as many versions,
  all while that one request is delayed. The new Delta table gains the join's rows, and the new Iceberg table shows the old one's files in place of its own. [No store can refuse](bug-new-an-intent-and-another-table.md#what-is-still-open) that write.
  The join notices it and exits with 3, unless the new table has already been checkpointed or cleaned past that version. A repeat of its `--job-id` finds the commit there, and exits with 0.
  Let joins into a table end before you delete it, or make the new table in another folder.
- **Version hint. In HDFS or a shared folder, an Iceberg table's `version-hint.text` can go back to an older version if another program commits there too.** It takes a write of the hint that lands after that program's later commit, from a writer that dies before it checks it.
  Those stores cannot replace a file on a condition, and other programs [do not stop a late write](bug-new-unknown-is-never-committed.md#what-is-still-open) as lazyjoin does. A reader that trusts the hint then misses that commit. Nothing is lost, and lazyjoin and Spark look past the hint.
  The next commit mends it, and so does a repeat of a committed `--job-id` with no cluster. Use a catalog if the table has other readers.
- **Cached joins. With the Spark plugin, a join that is cached and then written to files partitioned by a float can fail where Spark alone succeeds.** It takes both 0.0 and -0.0 in that column, and ends in an error, never in wrong rows.
  The join is [planned before its write is known](bug-new-spark-both-zeros.md#the-attempt-to-break-that). Write `z + 0.0` for such a column, or do not cache the join.
- **Records of drops. After many thousands of drops or replacements, a load can fail just after workers restart, if the leader's link is very slow.** The leader sends its records of them to each worker that starts.
  With 19,000 records at 200 kbit/s, [a load took 15 s](bug-new-records-leave-with-their-workers.md#the-attempt-to-break-it) after one worker's restart, and loads exited with 1 after all three had restarted. Restart workers one at a time, and run the load again.
  A worker whose disk is wiped while it runs can also go without those records, until its next start or the next recovery.
  If every other worker loses them as well, `recover` can bring back a dropped table, or let an old `--job-id` run again. Restart a worker whose disk was wiped.

## What has no test

No test that is expected to fail shows these parts of the issues above. They were seen in runs that `./test` does not repeat, or found by reading the code.

| Issue | The parts |
|---|---|
| N6 | A majority of several coordinators that is cut off, a `--job-id` that runs again, and commits that are confirmed for the old state |
| A2 | An `--input` that was never given, and a worker that dies just after it has seen its first file |
| F9 | Every join but a simulated one of about a second |
| Defect 1 | Logs that are out of sight for another reason than a mount or `write.data.path` |
| F1 | Uploads to HDFS or outside Linux |
| F8 | The empty object, and the files of a job that ended as `unknown` |
| Lost counts | Both cases on a cluster |
| N4 | The wait of `retire`, the one worker more, and the waits after a pause, a cut or a jump of the clocks |
| A7 | A disk with room for no segment, and cuts between some of the workers |
| A8 | The requests of hundreds of workers, and slow processors |
| C8 | The manifests |
| Slow stores | All but the wait of one large table for another |
| Late writes | Iceberg |
| Records of drops | The load that fails on a slow link |
