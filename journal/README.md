# Journal

One entry for each key decision: the problem, what was tried, the numbers, and the wrong guesses.
Older entries use words and paths that the code no longer has. [Plain names](names.md) maps them to today's.

## The join

- [Coverage: one box for every kind of join](coverage.md)
- [Blocks are made when they are asked for](merge-at-send-time.md)
- [Partitioning in two levels](two-levels.md)
- [The passes of a scan, and the floor of the full join](passes-of-a-scan.md)
- [Light blocks while the processors are the limit](light-blocks-when-busy.md)
- [A denser second copy](packed-copies.md)
- [Rows travel as Parquet leaves, not as Arrow arrays](leaves-not-arrow.md)
- [Predicates, selections and hive-style folders](predicates.md)
- [SQL: the client compiles a statement into joins](queries.md)
- [A review of SQL](queries-review.md)
- [Aggregates and first rows](aggregates.md)
- [Windows, grouping sets and sorted aggregates](windows.md)
- [No ordinary join may explode: sampled keys, `OR`, and many-to-many joins](join-order.md)
- [The CPU time of statements, beside DuckDB's](cpu-of-statements.md)
- [Why a full refresh costs more than `--replace`](cost-of-a-full-refresh.md)
- [Further conditions, and ASOF](conditions.md)
- [A query's stages, and keys that stay whole](query-stages.md)
- [Lookups: every worker reads the small table itself](lookups.md)
- [Checks before publishing are stages that ship only keys](checks-before-publishing.md)
- [Predicates: DuckDB's values, at a bounded cost](predicate-limits.md)
- [One evaluator, and computed columns](expressions.md)
- [Block encoding](block-encoding.md)
- [Result encoding](result-encoding.md)
- [Our Parquet column writer against the library's](parquet-writer.md)
- [Writing the result a column at a time](writing-by-columns.md)
- [Finding one key in a result](result-indexes.md)
- [A review of a result's indexes](result-indexes-review.md)
- [Making a result read back as its input did](reading-back.md)
- [CPU for each row](cpu.md)
- [The sieve: skipping rows that cannot match](sieve.md)
- [The columnar data path](columnar-path.md)
- [Where a full join's CPU goes](cpu-budget.md)
- [The receiver's CPU: matchers, vectors and passes](receiver-cpu.md)
- [Wide tables, huge row groups and other shapes](odd-shapes.md)
- [Leaving popular rows where they are](homes.md)
- [Not sending rows that match nothing](filter.md)
- [Whole partitions, or a streamed big side](streaming-the-big-side.md)
- [Copy the result, or join twice](join-twice.md)
- [Sending less across rack uplinks](sparing-the-uplinks.md)

## Slow links

- [Telling which link is slow](judging-links.md)
- [A witness for slow links: the lag of a link's own queue](lag.md)
- [Binding claims and copies late](binding.md)
- [Choosing the next pull](pulling.md)
- [Crowds: when every pull is tiny](crowds.md)

## Memory

- [A worker's memory and scratch](worker-memory.md)
- [Reading and writing disks in large pieces](disks.md)
- [Input files on full disks](full-disks.md)
- [Reading copies back beside the job, and B330 to B333](reading-back-beside-the-job.md)
- [The age of a reading, and B409 to B411](the-age-of-a-reading.md)
- [The night with all faults at once, and B482 to B485](all-faults-at-once.md)
- [An attempt to break the handling of slow disks, and B521 and B522](bug-b521-an-attempt-to-break-the-slow-disks.md)
- [Spare copies that put off a failure (B486), and a rival's readings (B487)](spare-copies-and-rivals-readings.md)
- [All faults at once at full size, and slow disks under a load](all-faults-at-full-size.md)
- [Smaller results and smaller runs, with encodings that every reader has](fewer-bytes.md)
- [Tables that strain a worker](strained-workers.md)
- [Which allocator, and how it is set](allocator.md)
- [Using the whole of one machine, and huge pages](one-machine.md)
- [The bound is on private memory, and how its peak is measured](private-memory.md)
- [Wide joins, long texts and long lists within the bound on memory](memory-of-open-joins.md)

## Faults

- [The leader runs ahead of its log](leader-ahead-of-the-log.md)
- [Breaking the leader into parts](leader-in-parts.md)
- [The quorum](quorum.md)
- [Stored formats that can grow](stored-formats.md)
- [The leader's layers, and what each part may touch](leader-layers.md)
- [Coordinators that return](returning-coordinators.md)
- [Recovering the catalog](recovering-the-catalog.md)
- [One rule for recovery: ask, and record the answer](one-rule-for-recovery.md)
- [Witnesses that fail](witnesses-that-fail.md)
- [The scrub, and what proves that a copy is lost](scrub.md)
- [A leader that workers cannot reach](handing-over.md)
- [Copies across racks, partners, and trimming](copysets.md)
- [Second copies of attached files](managed-copies.md)
- [B365 to B369: a new disk was taken for a deletion](bug-b365-a-new-disk-is-taken-for-a-deletion.md)
- [B373 to B376: a half-restored disk was believed](bug-b373-a-half-restored-disk.md)
- [B377 to B380: what a landmark did not show](bug-b377-what-a-landmark-did-not-show.md)
- [B381: a worker that missed a move no longer objected](bug-b381-a-worker-that-missed-a-move.md)
- [B382 to B384: a placeholder passed for a table](bug-b382-a-placeholder-was-a-table.md)
- [B480: a command that had lost to a rival exited with 3](bug-b480-a-look-that-was-cut-short.md)
- [B530 and B531: two more disks that were believed](bug-b530-a-new-disk-below-the-table.md)
- [B481: a repeat took unmounted inputs for a deletion](bug-b481-a-repeat-beside-unmounted-inputs.md)
- [B520: an append made plain text of a `CHAR` column](bug-b520-an-append-ends-a-char.md)
- [B503, and an attempt to break SQL's shortcuts and the scans of partitioned tables](review-of-sql-shortcuts-and-scans.md)
- [B560: the tutorial's nightly script stalled](bug-b560-the-tutorial-stalled.md)
- [An attempt to break landmarks, stray disks, and the stores' new paths](review-of-landmarks-and-stores.md)
- [Moving files to new workers](rebalancing.md)
- [Checks that raced a move](the-last-check-and-the-moves.md)
- [Attaching an unchanged table again](attaching-again.md)
- [Patience, sharing short scratch, and remembering cuts](patience.md)
- [Connections](connections.md)
- [A connection for each pair, a pool, or QUIC](transport.md)
- [What a client may claim](client.md)
- [Showing that an attach is complete](complete-input.md)
- [What a reader's key can reach](authorizing-reads.md)
- [Revoking and replacing keys](rotating-keys.md)
- [True outcomes: exit code 1 only for a failure that is final](true-outcomes.md)
- [B310: a client that cannot reach the leader is not served](bug-b310-a-client-that-cannot-reach-the-leader.md)

## Using it

- [Starting on the folders of an earlier release](upgrading-from-0-1.md)
- [Packages](packages.md)
- [Counting matched and unmatched rows](match-counts.md)
- [Expressions as keys, and struct fields](computed-keys.md)
- [Reading a table from Python](readers.md)
- [Serving tables as Delta over S3](serving-tables.md)
- [B300: a served table's version went back after a recovery](bug-b300-served-versions-go-back.md)
- [Seeing a join: the history, the forecast and the page](seeing.md)
- [A join's times, from submission to commit](true-times.md)
- [Draining and retiring workers](departures.md)
- [Replacing a coordinator](replacing-a-coordinator.md)
- [The bandwidth cap](bandwidth-cap.md)
- [Tables in S3](s3.md)
- [One kind of location for every store](stores.md)
- [Priorities: hold work in the leader, and let only small joins pass in the workers](priorities.md)
- [Uploads under throttling, and a store that behaves like S3](uploads-under-throttling.md)
- [Requests and round trips to a store, fast links, and naming a slow store](round-trips-to-a-store.md)
- [Keeping a join's work through restarts](work-through-restarts.md)
- [Long Delta logs](long-delta-logs.md)
- [How fast a join from S3 to S3 can be](s3-speed.md)
- [Overlapping the download with the upload: tried, and not kept](s3-waves.md)
- [Tables with a log, and what `--replace` may delete](table-formats.md)
- [Files in: evolved folders, deleted rows and Delta](files-in.md)
- [Files of a sensible size, from small tasks](file-sizes.md)
- [Optional work never fails a job](optional-work.md)
- [Appending to Delta tables that others write too](delta-writes.md)
- [Writers that can erase a commit](rivals.md)
- [What a repeat is told, and what a commit must assume](repeats-and-assumptions.md)
- [The Spark plugin](spark.md)
- [Spark reads a table from its holders](spark-direct-read.md)
- [A dbt adapter](dbt.md)
- [A cluster for one job](hosted-clusters.md)
- [Iceberg: deletes, pruning, and a commit that happens once](iceberg.md)
- [What statistics prove](what-statistics-prove.md)
- [What catalogs and tables demand of a reader, and fields that a file lacks](reader-obligations.md)
- [Files and requests that attack a node](hostile-input.md)
- [Using the parts together](first-use.md)

## Evidence

- [A month of changing tables](the-month.md)
- [Benchmarks for the redesigns](benchmarks-for-the-redesigns.md)
- [Refresh: the algebra, and what a night costs](refresh.md)
- [Refresh: stages, the record, and the checks](refresh-plan.md)
- [A refreshed table on the cluster: links, hidden files and vectors](refreshed-tables.md)
- [A refreshed Delta or Iceberg table](refreshed-lakes.md)
- [Appends and partitions on the cluster: a stage, a recut and an adoption](cluster-edits.md)
- [`DELETE`, `UPDATE` and `MERGE` are queries over rows with ids](statements-that-write.md)
- [A review of refresh: faults, odd tables and lost files](refresh-review.md)
- [Where a night's time goes](a-faster-night.md)
- [Scattered rows in a store: kept objects, or the result's pages](kept-objects.md)
- [The rows of a refresh: tallies, strikes and the dirty set](refresh-rows.md)
- [Maps and lists: a refresh whose changed keys fit in no worker](maps-and-lists.md)
- [Taking a refresh's dirty rows from its result, and what is left](rows-from-the-result.md)
- [A night at full size, and where its CPU goes](a-night-at-full-size.md)
- [The floor of a night: a profile, and why its bars are missed](the-floor-of-a-night.md)
- [B500 to B502: nights that were full for no true reason](bug-b500-false-reasons-for-a-full-night.md)
- [A second try after a lost file, and histories under faults](a-second-try.md)
- [B385: equal rows that moved between groups cancelled](bug-b385-moved-rows-cancel.md)
- [Old rows in new files: prints and comparisons](old-rows-in-new-files.md)
- [A changed lookup redoes only the rows that use it](a-changed-lookup.md)
- [The layout of a result, a design](result-layout.md)
- [Cutting a result by groups](result-layout.md)
- [The benchmarks of release 0.1](benchmarks-of-release-0-1.md)
- [The benchmarks of release 0.2](benchmarks-of-release-0-2.md)
- [Releasing 0.2: packages and upgrades](releasing-0-2.md)
- [Projections and coordinators of release 0.1](projections-of-release-0-1.md)
- [The audits](audits.md)
- [An audit of the new commit rules, full disks and heavy joins](audit-of-the-commit-rules.md)
- [400 machines against 20](four-hundred-machines.md)
- [Where the time goes](where-the-time-goes.md)
- [Full links from the start to the end](full-links.md)
- [Popular keys on hundreds of workers](popular-keys.md)
- [A summary of every stage](summary-of-stages.md)
- [The baseline](baseline.md)
- [The testbed](testbed.md)
- [One definition of each scenario, and slow disks without root](scenarios.md)
- [The simulator, the model check and the projection](simulator.md)
- [Regressions as scripts, and one library for clusters](regression-scripts.md)
- [Stand-ins: modelled workers at full size](stand-ins.md)
- [What broke at full size](full-size.md)
- [The leader of 4,000 workers](four-thousand-workers.md)
- [Slow senders at full size](slow-senders.md)
- [One model of links, racks, disks and processors](one-model-of-resources.md)
- [One sum of evidence in place of the rules for links](evidence.md)
- [One queue of tests](one-queue-of-tests.md)
- [What a build costs, false dependencies, and the scheduler's layers](build-time.md)
- [Which cases `./test` runs](cases-in-the-suite.md)
- [The chaos run](chaos.md)
- [One rig for real processes](one-rig.md)
- [B255: the rules of some time zones were out of date](bug-b255-stale-time-zones.md)
- [B241: a lack of descriptors made a Delta log unreadable](bug-b241-a-listing-without-descriptors.md)
- [B240: a worker kept the folder of a dropped table for good](bug-b240-folders-that-no-listing-names.md)
- [Power loss on separate machines](power-loss.md)
- [First runs on separate machines](fleet.md)
- [Benchmarks from d6c88c6 to c19fc0fc](benchmarks-until-c19fc0fc.md)

## The bugs of release 0.1

The letters stand for lost data, wrong answers, crashes, failures to finish, faulty tests, and limits that the documents admitted.
[The manual](../docs/reference/known-issues.md) lists what is still open, and [this page](known-issues-of-d6c88c6.md) has the full text of what was open at d6c88c6.

- [L1: an empty disk voted and vouched, and the witnesses shrank to whoever was alive](bug-l1-empty-disks-vote.md)
- [L2: a founding ignored a running leader, and took silence for proof](bug-l2-silence-taken-for-proof.md)
- [L3: after a rollback, the files of forgotten commits were deleted](bug-l3-forgotten-commits-deleted.md)
- [L4: a cluster's identity and its members were taken on trust](bug-l4-identity-on-trust.md)
- [L5. `retire` said "safe to switch off" of the last sound copy](bug-l5-retiring-the-last-sound-copy.md)
- [L6. Copies counted that were damaged, unsynced or on one machine](bug-l6-copies-that-should-not-count.md)
- [L7. Some repairs never happened](bug-l7-repairs-that-never-happen.md)
- [L8: a Delta commit misjudged its own outcome](bug-l8-outcome-of-a-delta-commit.md)
- [L9: a result overwrote commits that it never read, or lay where a vacuum deletes it](bug-l9-unread-commits.md)
- [L10: a command that reported failure had replaced the table](bug-l10-failure-that-published.md)
- [W1: `export` published a part of a table, or the bytes of a damaged copy](bug-w1-a-part-of-an-export.md)
- [W2: rows in S3 were left out](bug-w2-rows-left-out-in-s3.md)
- [W3: two walkers of folders disagreed on links and odd names](bug-w3-two-walkers-of-folders.md)
- [W4: a Delta table was read at two versions or with an extra column, or written with other types than its log names](bug-w4-one-version-of-a-table.md)
- [W5: `--on` trimmed a column's name, and joined on another column](bug-w5-a-trimmed-key.md)
- [W6: equal INT96 keys did not match, and some lost precision](bug-w6-int96-keys.md)
- [W7: a stream changed values](bug-w7-stream-changes-values.md)
- [W8: the first file's column metadata was applied to every file's values](bug-w8-column-metadata.md)
- [W9: more filters differed from DuckDB](bug-w9-filters-differ-from-duckdb.md)
- [C1: a read-only key could freeze or kill the leader with one filter](bug-c1-filter-stops-the-leader.md)
- [C2: one job killed every leader in turn, for good](bug-c2-job-kills-every-leader.md)
- [C3: a worker could be made to read any file outside its `--input`](bug-c3-link-out-of-the-input.md)
- [C4: connections from a reader or a stranger exhausted a node](bug-c4-connections-exhaust-a-node.md)
- [C5: an input disk that hung stopped joins that had other copies, and silenced `cancel`](bug-c5-input-disk-hangs.md)
- [C6: a load whose client was dead ran for as long as anyone asked after it](bug-c6-dead-load.md)
- [C7: a file took a worker past its memory](bug-c7-a-file-past-the-memory.md)
- [C8. Long lists of files, the history of jobs and a stream's batches had no bound](bug-c8-long-lists.md)
- [F1. A healthy join was failed as stuck](bug-f1-healthy-joins-failed-as-stuck.md)
- [F1. Transfers were timed as a whole, so slow ones failed](bug-f1-slow-transfers.md)
- [F2: a majority of intact coordinators found no leader](bug-f2-a-majority-without-a-leader.md)
- [F3: trouble with S3 failed joins that did not use it, and throttling was taken for a wrong region](bug-f3-trouble-with-s3.md)
- [F4. A join never committed once a worker had changed its `--machine`](bug-f4-a-worker-that-changes-its-machine.md)
- [F5: a popular key failed a join that had the scratch which the sizing guide asks for](bug-f5-a-popular-key.md)
- [F6. A waiting client lost the cluster when all of its coordinators were replaced](bug-f6-a-client-loses-its-coordinators.md)
- [F7. `retire` never ended while loads overlapped](bug-f7-retiring-among-loads.md)
- [F8: files that were never deleted, and a death that was never reported](bug-f8-leftovers-and-early-deaths.md)
- [F9: with 5% of links at a tenth, some joins take more than 1.5 times as long](bug-f9-slow-links-and-short-joins.md)
- [T1. `random_joins` failed in 2.5% of runs, because DuckDB is wrong](bug-t1-duckdb-rounds-nanoseconds.md)
- [T2. A failure in CI left no trace](bug-t2-a-failure-leaves-no-trace.md)
- [T3. The quorum's tests failed with `AddrInUse`](bug-t3-address-in-use.md)
- [T4. A test's fault came after its join had ended](bug-t4-a-fault-misses-its-join.md)
- [T5. A memory trial failed with "a worker did not start"](bug-t5-a-trial-frees-its-ports.md)
- [T6: checks that were loosened](bug-t6-loosened-checks.md)
- [A1: a wrong Bloom filter could drop matches unnoticed](bug-a1-wrong-bloom-filter.md)
- [A2: `attach` missed the files of a worker that had never joined](bug-a2-a-worker-that-never-started.md)
- [An attach wants to see every file twice](attach-needs-two-copies.md)
- [A3: a job id ran again once 10,000 jobs had passed](bug-a3-job-id-runs-again.md)
- [A4: the output of a `cat` that was killed looked like a whole stream](bug-a4-a-killed-cat.md)
- [A5: a clock that jumped back could shut a worker out, and block every founding](bug-a5-a-clock-that-jumps-back.md)
- [A6: a job past its intent waited without bound, and could not be cancelled](bug-a6-a-job-past-its-intent.md)
- [A7. A join that could not finish failed late](bug-a7-a-doomed-join-fails-late.md)
- [A8. Joins that crawl](bug-a8-joins-that-crawl.md)
- [A9. A committed copy was once missing with no disk fault](bug-a9-a-copy-missing-with-no-fault.md)
- [A10: `job_id_for` could run a task that had committed](bug-a10-job-id-for.md)

## The defects that were found first

- [Defect 1: a table with a log was read as plain Parquet](defect-01-tables-read-as-plain-parquet.md)
- [Defect 2: an attach left out the files of an unmounted input](defect-02-an-unmounted-input.md)
- [Defect 3: one file with two copies vouched for all](defect-03-one-file-vouched-for-all.md)
- [Defect 4: two workers with one address evicted each other](defect-04-two-workers-with-one-address.md)
- [Defect 5: a load of other files was reported as committed](defect-05-a-job-id-with-other-files.md)
- [Defect 6: dates in Spark's legacy calendar were shifted](defect-06-the-legacy-calendar.md)
- [Defect 7: the schema in a Delta log was ignored](defect-07-the-schema-of-a-delta-log.md)
- [Defect 8: an ordered categorical changed its order](defect-08-ordered-categoricals.md)
- [Defect 9: columns read back as other types](defect-09-column-metadata.md)
- [Defect 10: a decimal key got 46 digits](defect-10-a-decimal-key-of-46-digits.md)
- [Defect 11: six filters differed from DuckDB](defect-11-filters-differ-from-duckdb.md)
- [Defect 12: Spark could not read a column of doubles](defect-12-an-encoding-that-spark-lacks.md)
- [Defect 13: a result had more categories than its codes could hold](defect-13-more-categories-than-codes.md)
- [Defect 14: some Delta results could not be opened](defect-14-types-that-delta-readers-cannot-open.md)
- [Defect 15: a result did not survive the loss of a rack](defect-15-both-copies-in-one-rack.md)
- [Defect 16: most pairs of workers held the only copies of some file](defect-16-too-many-fatal-pairs.md)
- [Defect 17: the scrub missed files that rotted under a running worker](defect-17-rot-under-a-running-worker.md)
- [Defect 18: a commit on full disks was forgotten](defect-18-full-disks-and-old-coordinators.md)
- [Defect 19: a worker deleted somebody's `scratch/`](defect-19-somebody-elses-scratch.md)
- [Defect 20: `--replace` destroyed what was not its own](defect-20-what-replace-destroyed.md)
- [Defect 21: nothing brought a cluster back once every coordinator had lost its disk](defect-21-no-way-back-without-the-catalog.md)
- [Defect 22: one small file killed every worker](defect-22-a-deep-footer.md)
- [Defect 23: a reader's dry run occupied the workers](defect-23-a-costly-dry-run.md)
- [Defect 24: a reader's key reached any file under `--input`](defect-24-a-reader-reads-any-input.md)
- [Defect 25: a reader could have sound copies struck from the catalog](defect-25-a-failed-listing-struck-copies.md)
- [The smaller defects of 0.1](defects-smaller.md)

## Bugs that were found while fixing those

- [N1: a command that was run once was refused, though its own job had committed](bug-n1-a-resent-request.md)
- [N2: a repeated join was refused once an input had been replaced](bug-n2-a-repeat-after-an-input-changed.md)
- [N4. A cluster that loses most of its workers at once stops](bug-n4-too-few-witnesses.md)
- [N5. `export` refuses a table whose files differ](bug-n5-export-of-files-that-differ.md)
- [N6. A worker that slept while a standby had its address vouches for an old log](bug-n6-a-standby-and-a-sleeper.md)
- [A coordinator that runs twice](a-coordinator-that-runs-twice.md)
- [Workers that come and go](workers-that-come-and-go.md)
- [Making a lost segment again](making-a-lost-segment-again.md)
- [N7. Two drops of one table both succeed](bug-n7-two-drops-succeed.md)
- [A connection to a capped worker on the same machine could crawl](bug-new-a-capped-socket-crawls.md)
- [A cluster deleted the table that its restored copy had committed](bug-new-a-cluster-deletes-what-its-copy-committed.md)
- [A commit in a folder changed some of an Iceberg table's metadata](bug-new-a-commit-rewrites-iceberg-metadata.md)
- [A commit was reported because it could be seen, though it was not synced](bug-new-a-commit-that-was-seen-but-not-synced.md)
- [A test took a slow removal of files for a late crash](bug-new-a-crash-that-seemed-too-late.md)
- [New: two kinds of damage to a Delta log went unnoticed](bug-new-a-damaged-delta-log.md)
- [A draining worker left a join that needed it](bug-new-a-drain-ends-on-silence.md)
- [New: a glob matched half a letter](bug-new-a-glob-matches-half-a-letter.md)
- [A hosted node lost its data when it could not read its keys](bug-new-a-hosted-node-was-wiped.md)
- [A second recovery gave a table's name to an older version](bug-new-a-late-recovery-takes-a-name.md)
- [A load committed a table that no command could give back](bug-new-a-load-that-cannot-be-read.md)
- [A merge shifted the columns after one with no type](bug-new-a-merge-shifts-columns.md)
- [A worker takes a new store for one whose locks do not work](bug-new-a-needless-claim.md)
- [New: an Iceberg partition's value replaced the values in its files](bug-new-a-partition-overrides-its-file.md)
- [New: an index of pandas was null in some files of a folder](bug-new-a-range-index-reads-as-null.md)
- [After a recovery, an attach did not miss a disk that was no longer mounted](bug-new-a-recovery-forgets-an-input.md)
- [A recovery overlooked workers that had come since the last manifest](bug-new-a-recovery-overlooks-a-new-worker.md)
- [A copy that was lost during its repair counted as made](bug-new-a-repair-counts-a-lost-copy.md)
- [A recovery brought back neither version of a table that was being replaced](bug-new-a-replaced-table-vanishes.md)
- [A worker that is stopped by a second signal can abort](bug-new-a-second-signal-aborts.md)
- [A slow disk was taken for a slow link, and small files were left unmerged](bug-new-a-slow-disk-leaves-files-unmerged.md)
- [An attach took in the files of a worker's own store](bug-new-a-store-inside-an-input.md)
- [New: a stream lost a time zone, and gave numbers a false order](bug-new-a-stream-loses-a-zone.md)
- [A recovery gave a table's name to a table of another cluster](bug-new-a-table-of-another-cluster.md)
- [A test outlasted its own idle connections](bug-new-a-test-outlasts-its-connections.md)
- [A test of the scrub raced the repair that it waited for](bug-new-a-test-races-a-repair.md)
- [A test raced the second request for an inspection](bug-new-a-test-races-an-inspection.md)
- [A test relied on a repeated attach that proved nothing](bug-new-a-test-relied-on-an-unproven-repeat.md)
- [New: a key that its own table could not hold matched nothing](bug-new-a-widened-key-matches-nothing.md)
- [A clean-up that was withdrawn left its notice in the job's folder](bug-new-a-withdrawn-clean-up-leaves-its-notice.md)
- [New: an intent could be applied to another table of the same name](bug-new-an-intent-and-another-table.md)
- [`recover` could not run on backups from before a `replace-coordinator`](bug-new-backups-from-before-a-replacement.md)
- [New: a folder with an offset did not equal its own text, and an escaped name stayed escaped](bug-new-folder-with-an-offset.md)
- [New: a result had folders that readers skip, or take for another column](bug-new-folders-that-readers-misread.md)
- [New: a replacement brought back rows that another writer had deleted from an Iceberg table](bug-new-iceberg-unmarked-removal.md)
- [New: an INT96 lost its nanoseconds in a Delta or Iceberg result](bug-new-int96-loses-nanoseconds.md)
- [Computed keys and long partition values took a worker to gigabytes](bug-new-keys-and-constants-multiply-a-batch.md)
- [Requests and replies could fill a node's memory](bug-new-large-requests-and-replies.md)
- [A worker with almost no descriptors left aborted when it opened a Delta table](bug-new-last-descriptors.md)
- [An Iceberg catalog could accept the commit of a join that had failed](bug-new-late-iceberg-commit.md)
- [After long requests, a repeated job id was refused too soon](bug-new-long-requests-end-repeats-early.md)
- [New: two members of a struct with one name got the same values](bug-new-members-of-one-name.md)
- [A table's metadata could kill every worker](bug-new-metadata-kills-every-worker.md)
- [New: an Iceberg column was read from another column](bug-new-name-mapping-fits-two-columns.md)
- [New: a null was committed to a Delta partition column that is NOT NULL](bug-new-null-in-a-required-partition.md)
- [New: one column of a result filled two of an Iceberg table](bug-new-one-column-fills-two.md)
- [New: ordinary files were refused, though they can be joined rightly](bug-new-ordinary-files-refused.md)
- [A test hung because its paused workers had died](bug-new-paused-nodes-die-with-the-shell.md)
- [The records of drops and job ids left with the workers that had witnessed them](bug-new-records-leave-with-their-workers.md)
- [Workers ask for the records of drops that they lack](pulling-the-records-of-drops.md)
- [`retire` called a worker safe to switch off that had the last copy of a file](bug-new-retiring-what-the-catalog-does-not-name.md)
- [Schemas and lists of files could freeze or kill every leader in turn](bug-new-schemas-freeze-the-leader.md)
- [New: a write that is partitioned by a float failed only with the Spark plugin](bug-new-spark-both-zeros.md)
- [New: nanoseconds were cut from a declared timestamp, where Spark refuses the file](bug-new-spark-cut-nanoseconds.md)
- [New: the Spark plugin wrote a column that read back as nulls](bug-new-spark-physical-names.md)
- [New: the Spark plugin wrote nulls into a Parquet column that is `NOT NULL`](bug-new-spark-unchecked-nulls.md)
- [New: the Spark plugin dropped every row under a filter on a variant](bug-new-spark-variant-filter.md)
- [New: a filter skipped rows by the statistics of fastparquet](bug-new-statistics-of-fastparquet.md)
- [Tasks went round among full disks while a worker with room was idle](bug-new-tasks-go-round-among-full-disks.md)
- [Tests that one stall, or another test, could fail](bug-new-tests-after-one-stall.md)
- [Tests that could fail by chance](bug-new-tests-that-fail-by-chance.md)
- [Tests that failed when the whole machine stalled](bug-new-tests-under-stalls.md)
- [Two local clusters that started together could choose the same port](bug-new-two-local-clusters-choose-one-port.md)
- [Two tests failed on a machine with ten times more work than it has cores](bug-new-two-tests-on-a-starved-machine.md)
- [A job that had ended as unknown was never reported committed](bug-new-unknown-is-never-committed.md)
- [Several wide joins at once take a small worker past its memory](bug-new-wide-joins-at-once.md)
- [New: a Delta table was refused as corrupt once a partition column had been widened](bug-new-widened-partition-column.md)
- [Workers that shared a store deleted its only copies](bug-new-workers-that-share-a-store.md)
- [Null-safe keys, and conditions that were taken for keys](null-safe-keys.md)
- [Spark's CHAR is padded when it is read](char-padding.md)
- [Variants that each file shreds in its own way](shredded-variants.md)
- [Where a declared type changes what a value means](declared-types.md)
- [Keys and targets that were refused](refused-keys-and-targets.md)
- [A review of those keys and targets, and of refresh in S3](tables-review.md)

## Reviews and costs

- [What the fixes after d6c88c6 cost, and their last checks](cost-of-the-fixes-after-d6c88c6.md)
- [What the correctness fixes cost a calm join](cost-of-the-fixes.md)
- [A review of the stored formats, upgrades and the control plane](review-of-formats-and-upgrades.md)
- [A differential review of values](differential-review.md)
- [An independent comparison with Spark and DuckDB](comparing-with-spark-and-duckdb.md)
- [What stays of the work after 0.1](what-stays.md)
- [The manual of 0.2: what went where](the-manual-of-0-2.md)
- [What the fixes of c19fc0fc cost](cost-of-the-fixes-of-c19fc0fc.md)

## Decisions behind the fixes of 8c22211a

- [A full run with the seven-day net](a-full-run-with-the-seven-day-net.md)
- [A net under the attach](a-net-under-the-attach.md)
- [Binding a statement to its table](binding-a-statement-to-its-table.md)
- [Checking files as they are served](checking-served-files.md)
- [Where the manual of 8c22211a contradicted itself](contradictions-in-the-manual.md)
- [A kept file is copied under the name that it has](copies-under-their-present-names.md)
- [Edits take turns, and keep what they have written](edits-take-turns.md)
- [A table has one history](lineage.md)
- [Ninety nights](ninety-nights.md)
- [Proving that a worker reaches its catalog's server](proving-a-catalogs-server.md)
- [Taking over a dbt run](taking-over-a-dbt-run.md)
- [The tests that changed with the fixes of 8c22211a](tests-changed-with-the-fixes-of-8c22211a.md)
- [The tests that changed with the seven-day net](tests-changed-with-the-seven-day-net.md)
- [The first full run of the fixes of 8c22211a](the-first-full-run-of-the-fixes-of-8c22211a.md)
- [A job's high-water mark](the-high-water-mark.md)
- [The loosened tests of 8c22211a](the-loosened-tests-of-8c22211a.md)
- [The seeds that hung (U20, U21 and A8)](the-seeds-that-hung.md)
- [The table owns its columns](the-table-owns-its-columns.md)
- [What an attach may conclude](what-an-attach-may-conclude.md)

## The bugs of 8c22211a

- [B491: a job failed as stuck while its copies waited behind repairs](bug-b491-copies-behind-repairs.md)
- [B533: a job into a store never ended while the whole quorum kept restarting](bug-b533-restarts-hid-a-standstill.md)
- [B600: a repeated append exited with 0, and its rows were not in the table](bug-b600-repeat-confirmed-rows-that-were-gone.md)
- [B601: `drop` exited with 0, and the table kept its rows](bug-b601-drop-left-the-table.md)
- [B602: an `INSERT` made a dropped table again](bug-b602-insert-revived-a-dropped-table.md)
- [B603: racing inserts added one key four times](bug-b603-racing-inserts-doubled-a-key.md)
- [B604: an append took effect twice after `recover`](bug-b604-append-doubled-after-recover.md)
- [B605: one large manifest made `recover` fail, and no table was served](bug-b605-large-manifest-blocked-recover.md)
- [B606: `recover` brought back a table that was dropped 20,000 replacements ago](bug-b606-dropped-table-returned.md)
- [B607: an append during a second `recover` made its table anew](bug-b607-append-during-a-second-recovery.md)
- [B608: a drop between two recoveries was undone](bug-b608-drop-between-recoveries-was-undone.md)
- [B609: a committed append ran again after a change of all workers](bug-b609-append-ran-again-on-new-workers.md)
- [B610: a job that had ended as `upgraded` ran again after its commit](bug-b610-upgraded-job-ran-twice.md)
- [B611: after `recover`, a repeat failed or miscounted](bug-b611-repeat-after-recover-was-wrong.md)
- [B612: `recover` calls an attached table lost if one of its files has moved](bug-b612-recover-loses-a-moved-attachment.md)
- [B613: the repeat of a `DELETE` that a recovery had undone said `committed`](bug-b613-repeat-confirmed-an-undone-delete.md)
- [B614: two opposite choices at once left a table without its name](bug-b614-two-choices-unnamed-a-table.md)
- [B615: `recover` waited for a worker that had retired](bug-b615-recover-waits-for-a-retired-worker.md)
- [B616: a `DELETE` of no row failed a rival `UPDATE`](bug-b616-idle-delete-failed-a-rival.md)
- [B617: a flipped bit passed for a rewrite](bug-b617-rot-passed-for-a-rewrite.md)
- [B618: one owner spoke for all](bug-b618-one-owner-spoke-for-all.md)
- [B619: a new disk reused a name](bug-b619-a-new-disk-reused-a-name.md)
- [B620: a folder with brackets in its name](bug-b620-a-folder-with-brackets.md)
- [B621: a swapped disk passed for a deletion](bug-b621-a-swapped-disk.md)
- [B622 and B628: kept files and their partition columns](bug-b622-kept-files-lost-a-partition-value.md)
- [B623: a shared input counted as two copies](bug-b623-a-shared-input-counted-twice.md)
- [B624: `retire` trusted the page cache](bug-b624-retire-trusted-the-page-cache.md)
- [B625: an unreadable own copy was never replaced](bug-b625-an-unreadable-own-copy.md)
- [B626, B627 and B629: a listing spoke for files that it had not seen](bug-b626-a-stray-file-hid-a-deletion.md)
- [B627: a vanished file struck all copies](bug-b627-a-vanished-file-struck-all-copies.md)
- [B628: a new partition type beside kept files](bug-b628-a-new-partition-type-beside-kept-files.md)
- [B629: the copies of a globbed table were never found](bug-b629-copies-of-a-globbed-table.md)
- [B630: a returned file was not used](bug-b630-a-returned-file-was-not-used.md)
- [B631: a repeat failed while an owner was down](bug-b631-a-repeat-with-an-owner-down.md)
- [B632 and B634: a draft outlived what it was made from](bug-b632-overlapping-attaches-stalled.md)
- [B633: a late owner had no landmark](bug-b633-a-late-owner-had-no-landmark.md)
- [B634: a new worker inherited files](bug-b634-a-new-worker-inherited-files.md)
- [B635: a restart forgot a changed file](bug-b635-a-restart-forgot-a-changed-file.md)
- [B636: a `WITH` that was read twice gave the values of other columns](bug-b636-a-with-gave-other-columns.md)
- [B637: an `UPDATE` cut the nanoseconds off other rows](bug-b637-an-update-cut-other-rows.md)
- [B638: an append kept the number of a duration, and changed its unit](bug-b638-an-append-changed-durations.md)
- [B639: an edit made plain text of a `CHAR`](bug-b639-an-edit-stripped-a-char.md)
- [B640: `INSERT … NULL` stored a column's default](bug-b640-a-null-became-the-default.md)
- [B641: a write in a `WITH` was left out](bug-b641-a-write-in-a-with-was-left-out.md)
- [B642: a descending percentile of wide decimals lay outside the values](bug-b642-a-descending-percentile.md)
- [B643: the alias of `count(*)` counted a subquery's rows](bug-b643-a-count-of-the-wrong-query.md)
- [B644: the total of a `ROLLUP` lost its partner](bug-b644-a-total-lost-its-partner.md)
- [B645: equal values had a deviation](bug-b645-equal-values-had-a-deviation.md)
- [B646: `VALUES` in brackets stored other values](bug-b646-values-in-brackets.md)
- [B647: an append gave old rows its source's default](bug-b647-an-append-filled-old-rows.md)
- [B648: under grouping sets, an expression was taken for a group by its spelling](bug-b648-a-group-known-by-its-spelling.md)
- [B649: the median of two equal decimals was another number](bug-b649-a-median-through-a-double.md)
- [B650: `date_diff` rounded nanoseconds into the next year](bug-b650-nanoseconds-rounded-into-the-next-year.md)
- [B651: a series up to `infinity` was empty, and a geometry as text gave its bytes](bug-b651-an-endless-series-and-a-geometry-as-text.md)
- [B652: an order that came through a join was dropped](bug-b652-an-order-through-a-join.md)
- [B653: one appended row made an ordered categorical unreadable](bug-b653-an-append-spoiled-a-categorical.md)
- [B654: an edit changed a column's zone, and made plain text of a categorical](bug-b654-an-edit-changed-types.md)
- [B655: after an edit, folders such as `month=01` no longer joined with integers](bug-b655-an-edit-blocked-a-join-on-folders.md)
- [B656: `now()` was refused for a column of milliseconds](bug-b656-valid-updates-were-refused.md)
- [B657: `AND` did not guard a JSON field across tables](bug-b657-json-was-not-guarded.md)
- [B658: `IGNORE NULLS` was refused after a function's call](bug-b658-ignore-nulls-after-a-call.md)
- [B659: an `INSERT` reported no `changed_rows`](bug-b659-an-insert-has-no-changed-rows.md)
- [B660: the `--memory` that a long `string_agg` named would not do](bug-b660-a-memory-that-would-not-do.md)
- [B661: `--replace` through the wrong server took a sound table for damaged](bug-b661-a-sound-table-taken-for-damaged.md)
- [B662: one catalog's files went to another's server](bug-b662-one-catalog-got-anothers-server.md)
- [B663: a column that was renamed while a statement was planned lost its values](bug-b663-a-renamed-column-was-erased.md)
- [B664: an `INSERT` into `t@tz=UTC` made a second table, which hid the first](bug-b664-an-insert-made-a-second-table.md)
- [B665: an attached copy of its table hid a rival's commit from a `MERGE`](bug-b665-an-attached-copy-hid-a-rival.md)
- [B666: an append undid what an owner had made of a placeholder](bug-b666-an-append-undid-an-owners-columns.md)
- [B667: a change feed under its old name showed copied rows as changed](bug-b667-the-old-name-of-the-change-feed.md)
- [B668: nothing could be committed to an Iceberg folder after some changes of its partitioning](bug-b668-specs-that-the-library-refuses.md)
- [B669: one throttled request to Glue failed a job](bug-b669-glues-throttling-failed-a-job.md)
- [B670: a compaction of another partition failed a `MERGE`](bug-b670-a-compaction-failed-a-statement.md)
- [B671: a placeholder refused nanoseconds, and a missing table was taken for an outage](bug-b671-a-placeholders-version-and-a-404.md)
- [B672: the job of a killed dbt run committed later](bug-b672-a-dead-dbt-run-commits-later.md)
- [B673: a CTE hid the table of `this`, `ref` or `source`](bug-b673-a-cte-hid-a-ref.md)
- [B674: `database` was ignored, so dev replaced prod](bug-b674-database-was-ignored.md)
- [B675: a column whose name changed case lost its history](bug-b675-a-change-of-case-erased-a-column.md)
- [B676: a model that failed had already dropped a column](bug-b676-a-failed-model-dropped-a-column.md)
- [B677: a seed's `12,50` was stored as 1250](bug-b677-seeds-were-misread.md)
- [B678: a view that became incremental kept its old rows](bug-b678-a-view-kept-its-rows.md)
- [B679: `query` repeated or reordered categories](bug-b679-query-broke-categories.md)
- [B680: served INT96s and legacy dates were misread](bug-b680-served-times-were-misread.md)
- [B681: a refreshed table's hidden column was served after an edit](bug-b681-a-hidden-column-was-served.md)
- [B682: a served `CHAR` was plain text](bug-b682-a-served-char-was-plain-text.md)
- [B683: `dbt retry` after a failed hook added the rows again](bug-b683-a-retry-after-a-hook-doubled-rows.md)
- [B684: Ctrl-C at the start of a dbt job was followed by its commit](bug-b684-an-early-ctrl-c-committed.md)
- [B685: Spark's Delta frame of a served table mixes two versions](bug-b685-a-spark-frame-mixes-versions.md)
- [B686: the S3 endpoint serves requests that were signed long ago](bug-b686-old-signatures-are-served.md)
- [B687: an S3 endpoint does not follow `replace-coordinator`](bug-b687-the-endpoint-loses-its-coordinators.md)
- [B688: an S3 endpoint stays with a very slow holder](bug-b688-the-endpoint-stays-with-a-slow-holder.md)
- [B689: an unconfirmed replacement makes its table unreadable over S3](bug-b689-an-unconfirmed-commit-blocks-readers.md)
- [B690: the S3 endpoint ignores three conditions, and a range in `HeadObject`](bug-b690-the-endpoint-ignores-conditions.md)
- [B691: eight dbt models built on their first night, and failed on the second](bug-b691-second-nights-failed.md)
- [B692: the tutorial's step 7 failed as it was written](bug-b692-the-tutorials-nightly-job-failed.md)
- [B693: a join never ended if one side gave no column](bug-b693-a-side-with-no-column.md)
- [B694: a large append never ended beside small ones](bug-b694-a-large-append-starved.md)
- [B695: a partitioned result never ended on small disks, or while leaders changed](bug-b695-a-partitioned-result-never-ended.md)
- [B696: computed columns had no size, so one task took a whole table](bug-b696-computed-columns-had-no-size.md)
- [B697: a repair copied each leased version apart](bug-b697-leased-versions-filled-the-disks.md)
- [B698: beside a full and a slow disk, a commit took one step a minute](bug-b698-a-commit-took-one-step-a-minute.md)
- [B699: after a loss, a very slow disk read back while its last copies waited](bug-b699-nothing-is-copied-from-a-dying-disk.md)
- [B700: a disk that wrote wrong bytes got every copy if the other target was slow](bug-b700-a-spoiling-disk-gets-every-copy.md)
- [B701: two disks that each hung on one file could fail a commit](bug-b701-two-hanging-files-fail-a-commit.md)
- [B702 (also B490): no edit while both holders of one file were full](bug-b702-an-edit-beside-two-full-disks.md)
- [B703: short scratch fails a hot key in one row group](bug-b703-a-hot-key-in-one-row-group.md)
- [B704: many dictionaries of short codes pass the bound on memory](bug-b704-dictionaries-of-short-codes.md)
- [B705: a join of 49,000 columns can be failed as stuck](bug-b705-many-columns-fail-as-stuck.md)
- [B706: with no cluster, many files pass the bound on memory](bug-b706-many-files-with-no-cluster.md)
- [B707: a row under the limit is refused if its struct is the key](bug-b707-a-long-struct-as-a-key.md)
- [B708: a dead worker stopped rebalancing](bug-b708-a-dead-worker-stops-rebalancing.md)
- [B709: an `export` failed beside a trickle of inserts](bug-b709-an-export-beside-inserts.md)
- [B710: a burst of appends made a load of another table exit with 3](bug-b710-a-burst-held-up-other-tables.md)
- [B711: a wide join's result is refused as an input](bug-b711-a-wide-result-is-refused.md)
- [B712: an incremental night can cost more than `--replace`](bug-b712-an-incremental-night-costs-more.md)
- [B713: nights with expiring files leave a result nearly twice as large](bug-b713-split-groups-are-never-compacted.md)
- [B714: a large dictionary in scratch costs a read call for each value](bug-b714-a-read-for-each-value.md)
- [B715: a partitioned result waits for one slow disk](bug-b715-a-partitioned-result-waits-for-a-slow-disk.md)
- [B716: with `--trust-reads-within`, a refresh waits for one slow disk](bug-b716-a-trusting-refresh-waits-for-a-slow-disk.md)
- [B717: the leader's time grows with the square of a table's files](bug-b717-the-square-of-the-files.md)
- [B718: a filter that drops each file's first rows has the big table sent to every worker](bug-b718-a-filter-broadcasts-the-big-table.md)
- [B719: some results give no rows back to a refresh](bug-b719-a-result-gives-nothing-back.md)
- [B720: one night compacts nearly all of a table with no partitions](bug-b720-one-night-compacts-everything.md)
- [B721: compacted files are read every night, until something changes](bug-b721-compacted-files-are-read-every-night.md)
- [B730: an append takes a table out of its second rack](bug-b730-an-append-changes-the-rule-of-its-table.md)
- [B731: a leader that was cut off from two holders failed an append](bug-b731-only-joins-hand-the-lead-over.md)
- [B732: a load of a few files waited for one slow disk](bug-b732-a-small-load-waits-for-a-slow-disk.md)
- [B733: a repeat that found its commit reported no `changed_rows`](bug-b733-a-repeat-loses-changed-rows.md)
- [B734: a join that advanced failed at the fourth cut of its leader](bug-b734-three-hand-overs-for-good.md)
- [B740: a Polars frame has no rows if its query reads none of its columns](bug-b740-a-polars-frame-with-no-columns.md)
- [B741: the Spark plugin commits false bounds to Iceberg](bug-b741-false-bounds-in-iceberg-from-spark.md)
- [B742: Spark's functions fail on a null in an array that comes from a join](bug-b742-a-null-in-an-array-in-spark.md)
- [B743: a Ray dataset loses a column that pandas wrote as its index](bug-b743-an-index-column-on-ray.md)
- [B744: an appended table's export was rounded or unreadable in pandas](bug-b744-an-export-whose-files-differ.md)
- [B750: `recover` takes an ephemeral worker for the lost stable one whose address it has](bug-b750-an-ephemeral-worker-passes-for-a-lost-one.md)
- [B751: a backup from before the first worker hides blank disks from `recover`](bug-b751-an-early-backup-hides-blank-disks.md)
- [B752: after `recover`, the repeat of a write to Delta or Iceberg advised a new id](bug-b752-a-repeat-into-a-store-after-recover.md)
- [B753: after a restore, a dropped table's leased version was served again](bug-b753-a-restored-lease-serves-a-dropped-table.md)
- [B754: a leased version of an attached table blocks `retire`](bug-b754-a-lease-blocks-a-retirement.md)
- [B755: a change in part gives the whole table that job's rule for copies](bug-b755-an-edit-changes-the-rule-for-copies.md)
- [B756: draining holders did not stay for an append to their table](bug-b756-a-drain-leaves-an-append.md)
- [B757: after `recover`, S3 credentials still work but cannot be revoked by name](bug-b757-recover-forgets-s3-credentials.md)
- [B770: a spoilt managed copy was not made again](bug-b770-a-spoilt-copy-was-not-made-again.md)
- [B780: a `TIMETZ` lost its `+00` as text](bug-b780-a-time-with-a-zone-as-text.md)
- [B781: the least 64-bit timestamp was taken for `-infinity`](bug-b781-the-least-timestamp.md)
- [B790: an exact copy of the bucket passed for the catalog's server](bug-b790-an-exact-copy-of-the-bucket.md)
- [B800: a new `dbt run` repeated the append of a failed run](bug-b800-a-new-dbt-run-repeats-an-append.md)
- [B801: a validated dbt append could not filter by `NOT IN`](bug-b801-validate-with-not-in.md)
- [B802: a dbt unit test could not stand in for a `location`](bug-b802-a-unit-test-of-a-location.md)
- [B820: Python's `on={...}` was cut at an equals sign in its left key](bug-b820-a-pair-of-keys-cut-in-the-wrong-place.md)
- [B821: `to_polars()` failed on a tensor column](bug-b821-a-tensor-column-in-polars.md)
- [B822: pandas rounds a statement's integers if one is null](bug-b822-computed-integers-in-pandas.md)
- [B823: a legacy timestamp that Spark declares as the other type is days off](bug-b823-a-legacy-timestamp-of-another-type.md)
- [B830: expired files of a shared input stayed for good](bug-b830-expired-files-of-a-shared-input-stayed.md)
- [B831: a replicated attach forgot a missing disk](bug-b831-a-replicated-attach-forgot-a-disk.md)
- [B832: a disk above `--input` was not missed](bug-b832-a-disk-above-the-input.md)
- [B833: a mount point that went with its parent was not missed](bug-b833-a-mount-point-without-its-parent.md)
- [B834: rot passes for a rewrite after a change of mode](bug-b834-rot-and-a-change-of-mode.md)
- [B835: an old partition becomes a landmark](bug-b835-an-old-partition-becomes-a-landmark.md)
- [B836: a staged partition passes for damage](bug-b836-a-staged-partition-passes-for-damage.md)
- [B837: a search during an attach failed an ordinary expiry](bug-b837-a-search-during-an-attach.md)
- [B840: after an upgrade, an append that had been compacted was called replaced](bug-b840-an-earlier-compaction-disowned-an-append.md)
- [B841: a restart hid that the coordinators had come back from an early backup](bug-b841-a-restart-hides-a-restored-catalog.md)
- [B850: a wide `MERGE` was refused](bug-b850-a-wide-merge-was-refused.md)
- [B851: a computed duration kept its number in a table of another unit](bug-b851-a-computed-duration-keeps-its-number.md)
- [B852: `nullif(t.k, 1)` was not the group `nullif(k, 1)`](bug-b852-a-group-with-a-qualified-column.md)
- [B853: a boolean among grouping sets kept `HAVING` whole](bug-b853-a-boolean-group-kept-having-whole.md)
- [B854: an `OR` with a JSON field or `abs` lost its keys](bug-b854-an-or-lost-its-keys.md)
- [B855: a full join on a column of untyped nulls was refused](bug-b855-a-full-join-on-untyped-nulls.md)
- [B860: a worker's proof outlived its catalog's move](bug-b860-a-proof-outlived-a-move.md)
- [B861: a probe in another kind of store refused a sound table](bug-b861-a-probe-in-another-store.md)
- [B862: an old probe vouched for a copy of the bucket](bug-b862-a-copy-had-an-old-probe.md)
- [B863: a catalog that failed to create any table stalled jobs into those that exist](bug-b863-a-probe-that-always-fails.md)
- [B864: jobs at once took each other's probes for another server](bug-b864-a-rivals-drop-of-the-probe.md)
- [B870: after a retry that skipped a model, the next added its rows again](bug-b870-a-retry-that-skips-a-model.md)
- [B871: a new night was taken for a repeat, and its rows were left out](bug-b871-a-night-taken-for-a-repeat.md)
- [B872: the fix of B673 broke models that had worked](bug-b872-dbt-misread-names.md)
- [B880: one stuck append made the others of its table fail](bug-b880-a-stuck-append-fails-the-others.md)
- [B881: a small append waited while a large one made lost copies again](bug-b881-a-small-append-waits-for-copies.md)
- [B890: a `cancel` of no job exited with 3 if the lead changed under it](bug-b890-a-cancel-of-no-job-is-in-doubt.md)
- [B891: a case's wait never waited, and it hung in CI](bug-b891-a-wait-that-never-waited.md)
- [B892: the case of a burst of appends asserted a speed](bug-b892-a-case-that-asserted-a-speed.md)
- [B893: `regexp_replace` allocated for each match](bug-b893-a-replacement-allocated-for-each-match.md)
- [B900: an upgrade put an input of empty folders in doubt](bug-b900-an-upgrade-doubted-empty-folders.md)
- [B901: a statement could read only the files that had left its table](bug-b901-a-statement-read-the-files-that-left.md)
- [B902: a removed disk stopped the attach of other tables](bug-b902-a-removed-disk-stopped-other-tables.md)
- [B910: `recover` brought back a table that an earlier release had dropped](bug-b910-an-old-drop-is-forgotten.md)
- [B911: after `recover`, an append from 20,000 chosen ids ago ran again](bug-b911-an-old-append-runs-again.md)
- [B920: a join whose reading back outlasted every leader never ended](bug-b920-a-join-read-back-for-ever.md)
- [B921: an append that lacked a file did not fail in time](bug-b921-moves-kept-a-stuck-append-alive.md)
- [B922: an append fails if only a worker that serves nobody has a file of its result](bug-b922-an-append-keeps-an-unreachable-result.md)
- [B923: `simulate scale` panicked if a share outgrew its scratch](bug-b923-a-projection-in-passes-panicked.md)
- [B930: a new table was created empty before its join, if its catalog forbade a probe](bug-b930-a-new-table-is-empty-during-its-join.md)
- [B931: statements refused three kinds of Delta table that Spark changes](bug-b931-delta-tables-that-no-statement-changed.md)
- [B932: a statement could not put a UUID where an append did](bug-b932-an-insert-of-a-uuid-into-delta.md)
- [B940: Spark's direct read failed on a map with sorted keys](bug-b940-a-map-with-sorted-keys-in-spark.md)
- [B941: the retry of a microbatch `--full-refresh` left only the retried batches](bug-b941-a-retry-of-batches-replaced-the-others.md)
- [B942: a hook's `CREATE OR REPLACE` in another case made a second table](bug-b942-a-hook-made-a-second-table.md)
- [B943: a model with `tables` among its `job_options` failed on its second night](bug-b943-job-options-tables-on-the-second-night.md)
- [B950: a stream of appends keeps a table in one rack](bug-b950-appends-keep-a-table-in-one-rack.md)
- [B951: commits that change no row fail an `UPDATE`](bug-b951-idle-commits-fail-an-update.md)
- [B952: no edit commits beside one full holder and one that is cut off](bug-b952-an-edit-beside-a-full-and-a-cut-holder.md)
- [B953: inserts that bring new categories fail an append](bug-b953-new-categories-fail-an-append.md)
- [B954: a recut on slow disks is failed as stuck](bug-b954-a-recut-is-failed-as-stuck.md)
- [B955: each leased version has its files read apart](bug-b955-leased-versions-are-read-apart.md)
- [B960: after a killed `dbt retry`, the next one appends again](bug-b960-a-killed-retry-appends-twice.md)
- [B961: `dbt retry` repeats the append of a killed run](bug-b961-a-retry-after-a-killed-run.md)
- [B962: `dbt retry` merges again, and repeats hooks](bug-b962-a-retry-merges-again.md)
- [B963: a dbt model's new column erases a rival's rows](bug-b963-a-new-column-erases-a-rivals-rows.md)
- [B964: a `nullif` among the groups kept an `if` from its group](bug-b964-nullif-hides-if.md)
- [B965: a seed's codes and long numbers change](bug-b965-a-seeds-values-change.md)
- [B966: a column called `current_depot` makes a new run append again](bug-b966-a-column-passes-for-the-clock.md)
- [B967: a microbatch model loses its rows if its time is text](bug-b967-a-microbatch-loses-text-days.md)
- [B968: Polars reads JSON as bytes, and a column of nulls as integers](bug-b968-polars-reads-other-types.md)
- [B969: dbt skips a night whose source is a list of files](bug-b969-the-night-of-a-list-is-skipped.md)
- [B970: a file that was moved to its managed copy's worker is dropped](bug-b970-a-moved-file-has-no-new-owner.md)
- [B971: `recover` forgets a replicated file's later owners](bug-b971-recover-forgets-later-owners.md)
- [B972: `export` and `load` change partition values](bug-b972-an-export-loses-partition-types.md)
- [B973: restored holders had their last copies deleted](bug-b973-restored-holders-lose-kept-files.md)
- [B974: new workers on a shared input count as second copies](bug-b974-new-workers-on-a-shared-input.md)
- [B975: `recover` deleted a table that was made after going back a release](bug-b975-going-back-and-forward-again.md)
- [B976: a former owner speaks for one that retired before the upgrade](bug-b976-an-owner-that-retired-before-the-upgrade.md)
- [B977: a drop that an earlier release had recovered passed for a replacement](bug-b977-a-recovered-drop-passes-for-a-replacement.md)
- [B978: a damaged file that a leased version shares keeps its name](bug-b978-a-damaged-link-keeps-its-name.md)
- [B980: a new run appended a sum of doubles again](bug-b980-a-sum-of-doubles-was-appended-twice.md)
- [B981: a rerun's pre-hook erased the night, and no run could write it again](bug-b981-a-pre-hook-erased-the-night.md)
- [B982: a microbatch rounds nanoseconds into the next batch](bug-b982-a-batch-rounds-nanoseconds.md)
- [B983: the type that an export states changes the values of other folders](bug-b983-a-stated-type-changes-other-folders.md)
- [B984: `dbt retry` did not know its note if `--vars` had a date](bug-b984-a-retry-with-a-date-among-its-variables.md)
- [B985: `dbt retry` appends a day again once another day has run](bug-b985-a-retry-after-another-day.md)
- [B986: a new `dbt run` adds the same rows again if they pass the model's filter](bug-b986-the-same-rows-pass-a-filter.md)
- [B987: accepted deletions spoke for another owner](bug-b987-one-owners-word-erased-a-file.md)
- [B988: rot passed for a rewrite on another worker](bug-b988-rot-that-moved-to-another-worker.md)
- [B989: a trim deleted the copies of a file that had left](bug-b989-a-trim-took-a-file-that-left.md)
- [B990: accepted deletions on one worker accept a backup on another](bug-b990-a-former-owner-accepts-a-backup.md)
- [B991: an attach of a URL keeps none of a replicated table's files](bug-b991-an-attach-of-a-url-keeps-nothing.md)
- [B992: an accepted deletion outlasts its attach under a lease](bug-b992-a-lease-outlasts-an-accepted-deletion.md)
- [B993: a retirement gives up a file that has left, while its version has a reader](bug-b993-a-retirement-loses-a-file-that-left.md)
- [B994: a file that a log or a list names can be read in two versions](bug-b994-a-listed-file-is-not-pinned.md)
- [B995: a repeat calls a later insert a replacement](bug-b995-an-insert-is-called-a-replacement.md)
- [B1000: a `DISTINCT` lost the order of its subquery](bug-b1000-a-distinct-lost-its-order.md)
- [B1001: among ties, `last` was the same row as `first`](bug-b1001-the-last-row-was-the-first.md)
- [B1002: a product of a duration took the unit of its neighbour](bug-b1002-a-product-beside-another-unit.md)
- [B1003: a change to a table ended the unit that it remembered](bug-b1003-a-change-ended-a-remembered-unit.md)
- [B1004: under grouping sets, `extract(DOW …)` is taken for `extract(dow …)`](bug-b1004-the-case-of-a-dates-part.md)
- [B1005: under grouping sets, a group within `NOT IN` is not seen](bug-b1005-a-group-within-an-operator.md)
- [B1006: the `first` of a total differs from DuckDB's, whose optimizer changes it](bug-b1006-the-first-of-a-total.md)
- [B1010: after `recover`, an earlier release's append is refused as a repeat](bug-b1010-an-old-append-is-refused-after-recover.md)
- [B1011: a lease costs restored holders their last copies](bug-b1011-a-lease-costs-restored-holders-their-files.md)
- [B1012: a file that has left a table costs a restored holder those that stayed](bug-b1012-a-file-that-left-costs-a-restored-holder-the-others.md)
- [B1013: a worker that is refused locks the earlier release out of its folder](bug-b1013-a-refused-worker-stamps-its-folder.md)
- [B1014: after `recover`, the repeat of a write to Delta exits with 2 if its input was dropped](bug-b1014-a-repeat-whose-input-was-dropped.md)
- [B1015: a worker that arrives during `recover` does not disprove an early backup](bug-b1015-a-late-worker-during-recover.md)
- [B1020: a job that loses a holder stays below its own mark](bug-b1020-the-mark-never-comes-down.md)
- [B1021: a job that waits for a queued repair fails as stuck](bug-b1021-a-job-behind-a-queued-repair.md)
- [B1022: the mark of an attach leaves out the copies under way](bug-b1022-an-attach-has-no-bytes-in-its-mark.md)
- [B1023: a reader's export of equal files fails beside inserts](bug-b1023-a-readers-export-of-equal-files.md)
- [B1024: under changing leaders, spoiled copies keep a join alive](bug-b1024-spoiled-copies-pass-for-progress.md)
- [B1030: a pre-hook that deleted no row made a rerun append again](bug-b1030-a-delete-of-no-rows-hid-a-repeat.md)
- [B1031: a dbt model could no longer give a bare `NULL` for a column of dates](bug-b1031-a-bare-null-for-a-date.md)
- [B1032: pandas rounds an index of large integers beside a null](bug-b1032-pandas-rounds-an-index.md)
- [B1035: rot passes for a rewrite after a copy that keeps its times](bug-b1035-rot-and-a-copy-with-its-times.md)
- [B1036: a rotten copy of an expired file blocks every retirement](bug-b1036-a-rotten-expired-file-blocks-retire.md)
- [U1: a blank disk passed for a used one](bug-u1-a-blank-disk-passed-for-a-used-one.md)
- [U2: a restored disk deleted the last copies of newer rows](bug-u2-a-restored-disk.md)
- [U3: a new disk stopped being blank before it knew of earlier drops](bug-u3-a-new-disk-forgot-a-drop.md)
- [U5: managed copies were not read back](bug-u5-managed-copies-were-not-read-back.md)
- [U8: rows in a file with a side file's name](bug-u8-side-files-with-rows.md)
- [U9: an unmounted disk was left out](bug-u9-an-unmounted-disk.md)
- [U11: an attach skipped a file that was written through mapped memory](bug-u11-a-write-to-mapped-memory.md)
- [U13: a served table's versions went back with the backup of a whole cluster](bug-u13-versions-go-back-with-a-backup.md)
- [U17: every worker that served S3 could pose as any host](bug-u17-workers-held-the-s3-authority.md)
- [U19: one reader could crowd out all others](bug-u19-one-reader-crowds-out-the-others.md)

## Decisions behind the fixes of 48ea14f5

- [What those fixes cost](cost-of-the-fixes-of-48ea14f5.md)
- [A request names the versions of its inputs](input-versions.md)
- [A panic in a task fails its job](panics-in-tasks.md)
- [Relations that a statement reads twice](shared-relations.md)
- [Making CI small](small-ci.md)
- [Random pipelines with the Spark plugin on and off](spark-random-pipelines.md)
- [Stamps: how a refresh knows a file again](stamps.md)
- [Types on the way through text](types-through-text.md)
- [One rule for when a copy counts](when-a-copy-counts.md)
- [The work that was set aside](work-set-aside.md)

## The bugs of 48ea14f5

- [B24: a load counted holders that had died](bug-b24-dead-holders-count.md)
- [B25: an unchanged refresh asked no holder](bug-b25-unchanged-asks-no-holder.md)
- [B26: with over half of the roster dead, nothing lost was ever made again](bug-b26-an-outage-without-end.md)
- [B27: a refresh committed on a holder that had fallen silent](bug-b27-a-silent-holder-counts.md)
- [A full refresh erased a table that a plain join had committed meanwhile](bug-b28-refresh-erases-foreign-table.md)
- [Spark's rename erased a confirmed Delta commit in a file system](bug-b29-spark-rename-erases-commit.md)
- [On SeaweedFS, one cut connection left an empty manifest, log entry or data file](bug-b30-cut-write-empties-object.md)
- [Two joins created tables in one folder, or one inside the other](bug-b31-two-tables-in-one-folder.md)
- [`--replace-partitions` kept the old rows of a `CHAR` partition](bug-b32-char-partition.md)
- [A join committed rows that a Delta table's rules forbid](bug-b33-rules-unlike-spark.md)
- [An Iceberg commit whose snapshot had expired was reported as lost](bug-b34-false-report-of-loss.md)
- [`--replace-partitions` failed once a Delta partition column had been widened](bug-b35-widened-partition.md)
- [An Iceberg table of version 1 was unreadable once a former partition column was dropped](bug-b36-dropped-partition-column.md)
- [An Iceberg tag from before `CREATE OR REPLACE` was called malformed](bug-b37-tag-before-replace.md)
- [B38: a join read another command's listing](bug-b38-another-commands-listing.md)
- [B39: a statement ran its plan on the table that had replaced its input](bug-b39-plan-for-a-replaced-table.md)
- [B40: a task appended twice after `recover`](bug-b40-a-task-appended-twice.md)
- [B41: a drop let a join into its own input undo a replacement](bug-b41-a-drop-hid-a-replacement.md)
- [B42: a refused repeat was recorded as its job's failure](bug-b42-a-refusal-became-the-outcome.md)
- [B43: a repeat of a committed job exited with 1](bug-b43-failure-before-the-table-was-asked.md)
- [B44: a repeat confirmed what was not there](bug-b44-a-repeat-confirmed-too-much.md)
- [B45: a refreshed outer join lost unmatched rows if the table altered its key](bug-b45-an-altered-key.md)
- [B46: a refresh missed a listed file that was written anew at its size](bug-b46-a-listed-file-written-anew.md)
- [B47: after a crash before Iceberg's hint, `unchanged` confirmed rows that readers could not see](bug-b47-unchanged-behind-the-hint.md)
- [B48: a Delta result that had lost a file of deletion vectors failed every refresh](bug-b48-a-lost-vector.md)
- [B49: a `WITH` that was used twice was two different tables](bug-b49-a-with-was-two-tables.md)
- [B50: a member of a struct key was read with the wrong levels](bug-b50-a-struct-key-read-with-other-levels.md)
- [B51: in `sql`, `CHAR` keys of different lengths matched nothing](bug-b51-char-keys-of-two-lengths.md)
- [B52: `round(price / 2, 2)` was a cent above DuckDB's](bug-b52-round-of-a-double.md)
- [B53: `--max-unmatched` passed though 99% of the rows had no partner](bug-b53-checks-counted-other-rows.md)
- [B54: spellings that the parser read otherwise than DuckDB](bug-b54-misread-spellings.md)
- [B55: an order that came through `UNION ALL` was dropped](bug-b55-an-order-through-union-all.md)
- [B56: `ASOF` and set operations rounded nanoseconds](bug-b56-nanoseconds-rounded.md)
- [B57: the key of `FULL JOIN ... USING` lost its type](bug-b57-the-key-of-a-full-join.md)
- [B58: nested `NOT IN` doubled the plan at each level](bug-b58-nested-not-in.md)
- [B59: a subquery's constant took a narrower type](bug-b59-a-constant-column-narrowed.md)
- [B60: `constant IN (subquery)` failed as a value](bug-b60-a-constant-in-a-subquery.md)
- [B61: `AND` did not guard if the guard had a subquery](bug-b61-a-guard-with-a-subquery.md)
- [B62: `sql` refused `INTERVAL (n) DAY`](bug-b62-interval-of-a-column.md)
- [B63: wide integers were taken for decimals](bug-b63-wide-integers-as-decimals.md)
- [B64: `QUALIFY` on a plain column was refused](bug-b64-qualify-on-a-column.md)
- [B65: a shuffle above a join lost and doubled rows when segments were made again](bug-b65-segments-in-another-order.md)
- [B66: the parts of a `randomSplit` after a join overlapped](bug-b66-random-split-overlaps.md)
- [B67: a filter with a narrowing cast lost rows](bug-b67-statistics-hid-an-overflow.md)
- [B68: a cancelled `INSERT` into Parquet kept its rows](bug-b68-a-cancelled-insert-kept-its-rows.md)
- [B69: a result with a struct column failed at its second batch](bug-b69-a-struct-in-a-second-batch.md)
- [B70: the plugin read files that Spark refuses, and a date moved](bug-b70-files-that-spark-refuses.md)
- [B71: Delta's history said that no rows were written](bug-b71-delta-history-said-no-rows.md)
- [B72: a Delta `INSERT` that left out a partition column failed](bug-b72-an-insert-without-its-partition-column.md)
- [B73: Delta writes ignored the session's settings for Parquet](bug-b73-delta-ignored-parquet-settings.md)
- [B74: a join to the latest rows was handed over, and then refused](bug-b74-latest-rows-refused.md)
- [B75: a vacant seat blocked every start that needs all coordinators](bug-b75-empty-seat-blocks-restart.md)
- [B76: after `recover`, a key could not be revoked](bug-b76-a-forgotten-key-cannot-be-revoked.md)
- [B77: a signature in a URL reached the logs and every reader](bug-b77-signatures-in-urls.md)
- [B80: after a replacement, `recover` failed with the usual command lines](bug-b80-recover-with-the-usual-peers.md)
- [B84: a node's key alone could not run `status`](bug-b84-a-nodes-key-as-a-client.md)
- [B87: Delta's properties were ignored unless they had one spelling](bug-b87-delta-properties-as-typed.md)
- [B88: a checkpoint lost every file's statistics](bug-b88-checkpoints-without-statistics.md)
- [B89: `--overwrite-schema` added a column that the change feed reserves](bug-b89-a-column-that-the-feed-reserves.md)
- [B90: the manual's Polars frame was empty on its second use](bug-b90-polars-reads-a-stream-once.md)
- [B91: the Python package cut a column's name in two, and could not pass a long statement](bug-b91-pythons-arguments.md)
- [B92: a repeat of a `--layout` job lists files that are gone](bug-b92-a-repeat-lists-deleted-files.md)
- [A partition value of 29 Chinese letters stalled a join](bug-b93-long-escaped-partition.md)
- [After Spark set a property, `--replace` could not add a column](bug-b94-respelled-schema.md)
- [`.pyiceberg.yaml` was not read as pyiceberg reads it](bug-b95-catalog-file.md)
- [B96: an Iceberg table that was partitioned by a UUID cannot be replaced](bug-b96-a-former-uuid-partition.md)
- [A Delta partition outside the years 0 to 9999 could be written and not read](bug-b97-far-date-partition.md)
- [B98: a job that was reported as failed committed later](bug-b98-a-failed-job-commits-later.md)
- [B99: after `recover`, an old list of coordinators ousted the present ones](bug-b99-an-old-list-ousts-the-coordinators.md)
- [B100: `recover` took away a confirmed table for a job that was cancelled](bug-b100-recover-believes-an-unconfirmed-record.md)
- [B101: a command exited with 0 for another command's job](bug-b101-a-command-followed-another-job.md)
- [B102: ephemeral workers chose which cluster was recovered](bug-b102-ephemeral-workers-choose-the-cluster.md)
- [B316: a stray worker stopped a restart](bug-b316-a-stray-worker.md)
- [K3's fourth case: an earlier cluster overruled a coordinator](bug-k3-an-overruled-coordinator.md)
- [B103: foreign disks outvoted nodes that had never stopped](bug-b103-foreign-disks-outvote-running-nodes.md)
- [B104: a leader whose address had moved kept the cluster down](bug-b104-a-displaced-leader-holds-its-follower.md)
- [B105: a second name of a coordinator got a seat](bug-b105-one-coordinator-in-two-seats.md)
- [B106: a hosted worker handed nothing over if SIGTERM reached its node too](bug-b106-sigterm-reaches-a-hosted-node.md)
- [B107: `hosted coordinator -- COMMAND` exited with 0 for a command that it had killed](bug-b107-a-killed-command-counted-as-success.md)
- [B108: `keys revoke NAME` took the old key](bug-b108-revoke-takes-the-old-key.md)
- [B109: a dropped table returned at a second `recover`](bug-b109-a-recovery-forgets-earlier-drops.md)
- [B110: a load took the name of a table in a catalog](bug-b110-a-load-into-a-catalog.md)
- [B111: a pass of the scrub skipped the files that a refresh had renamed](bug-b111-the-scrub-skips-renamed-files.md)
- [B112: the scrub checked no file's presence while it read manifests](bug-b112-manifests-hold-up-the-scrubs-checks.md)
- [B113: `recover` exits with 0 over a table that has lost every file](bug-b113-recover-calls-a-lost-table-fine.md)
- [B114: `local --data` cannot start again](bug-b114-local-cannot-restart.md)
- [B115: after `recover`, a repeated full refresh says `unchanged`](bug-b115-a-recovered-refresh-says-unchanged.md)
- [B117: more places where the padding of `CHAR`s counted](bug-b117-chars-of-two-lengths.md)
- [B118: INT96 keys have nanoseconds, and expressions do not](bug-b118-int96-keys.md)
- [B119: a command failed if its key folder was swapped as it started](bug-b119-keys-swapped-while-they-are-read.md)
- [B120: a join that was given back to Spark kept too many latest rows](bug-b120-two-zeros-in-a-fallback.md)
- [K6: a worker went on reading its copy of a damaged object after the repair](bug-k6-a-kept-damaged-object.md)
- [K7: refreshes succeeded over a result whose file was cut short or zeroed](bug-k7-a-damaged-file-is-kept.md)
- [K8: a refresh missed a Delta or Iceberg file that was rewritten with no commit](bug-k8-a-rewritten-data-file.md)
- [Generated partitions were computed in UTC, so a Spark in another zone missed rows](bug-k14-rules-in-utc.md)
- [K21: merging that outlasts its leaders](bug-k21-merging-outlasts-its-leaders.md)
- [K26: a retirement's copies waited behind others](bug-k26-late-retirements.md)
- [K28: tasks bounced between workers after all links had slowed](bug-k28-old-rates.md)
- [K29: the buffers of pulls were outside the bound on memory](bug-k29-buffers-of-pulls.md)
- [K35: after a restart of the coordinators, a query's lost stage was not made again](bug-k35-a-stage-lost-after-a-restart.md)
- [K66: a join ended just after a worker's drain](bug-k66-a-join-ends-with-a-drain.md)
- [K67: a cancelled `INSERT` into Delta had committed](bug-k67-a-cancelled-insert-had-committed.md)
- [K68: a command aborts if it cannot start a thread](bug-k68-no-threads-left.md)
- [A `WHERE` was ignored after a comment that ended in a lone CR](bug-new-a-comment-that-ends-in-cr.md)
- [`a < b IN (SELECT ...)` was read as `(a < b) IN ...`](bug-new-a-comparison-before-a-subquery.md)
- [A hot key was joined to several "latest" rows](bug-new-a-hot-key-had-several-latest-rows.md)
- [`-k^2` and `-(k^2)` in one statement had the same value](bug-new-a-sign-before-a-power.md)
- [A staging folder that came back](bug-new-a-staging-folder-came-back.md)
- [An inspection outlasted its job](bug-new-an-inspection-outlasts-its-job.md)
- [An attach blamed a file for an I/O error of one worker's disk](bug-new-attach-blames-a-file-for-a-disk.md)
- [`SELECT E'x'` gave the column `e`](bug-new-escape-strings.md)
- [Files as editors save them were refused](bug-new-files-as-editors-save-them.md)
- [An executor kept a worker whose supervisor had been killed](bug-new-spark-kept-a-dead-worker.md)
- [W12: a refresh counted a copy that had rotted](bug-w12-a-refresh-keeps-a-rotten-copy.md)
- [An empty string in a Delta partition column became null](bug-w25-empty-partition-value.md)
- [B121: a second `recover` trusts what the first restored](bug-b121-a-second-recovery-trusts-the-first.md)
- [B230: `recover` took blank disks for workers that knew nothing](bug-b230-recover-trusts-blank-disks.md)
- [B280 to B284: what the rule for recovery missed](bug-b280-what-the-rule-for-recovery-missed.md)
- [B284: an absent worker stops a recovery until its disk is given up](bug-b284-absent-workers-stop-a-recovery.md)
- [B263: workers record failures, so that a recovery runs no failed id again](bug-b263-workers-record-failures.md)
- [B78: a draining worker left with the only copy of a job's input](bug-b78-a-drain-leaves-a-job.md)
- [B79: frequent refreshes kept a worker from retiring](bug-b79-retiring-among-refreshes.md)
- [B81: a worker that missed an attach was never used for that table](bug-b81-a-returned-holder.md)
- [B82: one refusal kept other workers from retiring](bug-b82-one-refusal-stops-retire.md)
- [B83: `retire --stopped` skipped a worker that had used all of its drain time](bug-b83-a-stop-that-was-not-logged.md)
- [B85: a lookup kept reading a changed copy](bug-b85-a-lookup-keeps-a-changed-copy.md)
- [B86: an urgent join waited for the memory of a low one](bug-b86-an-urgent-join-waits-for-memory.md)
- [B122 and B130: a job across an upgrade mixed two releases' work](bug-b122-a-job-across-an-upgrade.md)
- [B123: an old version of a cleaned Delta log was read with rows missing](bug-b123-a-log-without-its-start.md)
- [B124: a refresh overwrote the table that Spark's `CREATE OR REPLACE` had made](bug-b124-a-refresh-after-sparks-replace.md)
- [B125: a stray file or a stale hint made a Delta table unusable](bug-b125-litter-in-a-delta-log.md)
- [B126: a Delta table with a column of Spark's vectors could not be used](bug-b126-user-defined-types.md)
- [B127: a commit left a Delta table's symlink manifests stale](bug-b127-symlink-manifests.md)
- [B128: three mishaps around an Iceberg commit](bug-b128-mishaps-around-a-commit.md)
- [B129: a statement's receipt depended on its plan](bug-b129-a-receipt-hashed-the-plan.md)
- [B131: a refresh asked only the first holders for its changed keys](bug-b131-former-holders.md)
- [B132: an HDFS input that was replaced by a smaller file aborted workers](bug-b132-a-replaced-hdfs-file.md)
- [B133: a refresh that mended one file and compacted others lost rows](bug-b133-mending-and-compacting.md)
- [B134: the parts of a seeded split of a Ray dataset overlapped](bug-b134-a-split-in-ray-overlaps.md)
- [B136: after an early start on a backup of 0.1, `recover` chose a replaced version](bug-b136-a-backup-of-0-1-starts-early.md)
- [B137: a table of 0.1 and its escaped column name](bug-b137-an-escaped-name-of-0-1.md)
- [B138: a gateway's 404 made a repeat call its commit lost](bug-b138-a-gateways-404.md)
- [B139: equal left rows of an `ASOF` join got different partners](bug-b139-asof-ties.md)
- [B140: a dead data node of HDFS stalls a join](bug-b140-a-dead-data-node.md)
- [B141: a Ray dataset could be read only on the nodes of its opening](bug-b141-a-dataset-tied-to-its-nodes.md)
- [B143: `keys check` passed while nodes did not answer](bug-b143-keys-check-and-silent-nodes.md)
- [B144: an unclaimed job locked its table for a day](bug-b144-an-unclaimed-job-locks-its-table.md)
- [B145: the roll call hid why a worker could not retire](bug-b145-the-roll-call-hides-a-refusal.md)
- [B146: a committed job failed because a symlink manifest could not be changed](bug-b146-a-refused-symlink-manifest.md)
- [B147: Hadoop could not read a symlink manifest that a join had rewritten](bug-b147-a-stale-checksum-of-a-symlink-manifest.md)
- [B148: a plain join let a refresh overwrite the Iceberg table that Spark had replaced](bug-b148-a-join-revives-a-refreshs-mark.md)
- [B149: a refresh was refused though nobody had replaced its table](bug-b149-a-refresh-is-refused-after-ordinary-writes.md)
- [B150: a gateway's 404 in JSON still made a repeat call its commit lost](bug-b150-a-gateways-404-in-json.md)
- [B151: an erased commit in an Iceberg table of format version 1 was never reported](bug-b151-an-erased-commit-in-format-1.md)
- [B152: an unclaimed job looked for its commit only once](bug-b152-an-unclaimed-job-looks-once.md)
- [B153: blobs with no bound cost a merged file all its statistics](bug-b153-a-merged-file-with-no-statistics.md)
- [B154: `IS NOT DISTINCT FROM` took a failed cast for null](bug-b154-a-failed-cast-is-not-null.md)
- [B155: `max` of a column of untyped nulls was refused](bug-b155-the-greatest-of-untyped-nulls.md)
- [B156: a witness answered the roll call before it was doubted](bug-b156-the-roll-call-outruns-a-doubt.md)
- [B157: a second `recover` undid a refresh that was confirmed as `unchanged`](bug-b157-a-recovery-undoes-an-unchanged-refresh.md)
- [B158: `sql --refresh --dry-run` aborted one leader after another](bug-b158-a-dry-run-aborts-leaders.md)
- [B159: a recovery's new name for a version was never stored on full disks](bug-b159-a-rename-on-full-disks.md)
- [B160: a repeat with `--replace` is told to pass `--replace`](bug-b160-an-id-is-not-bound-to-replace.md)
- [K1: a writer with no condition can erase a commit](bug-k1-a-writer-with-no-condition.md)
- [K2: a node that is resumed from a snapshot of its memory helps to forget a commit](bug-k2-a-snapshot-of-memory.md)
- [K3 and W13: old disks forget a commit](bug-k3-old-disks-forget-a-commit.md)
- [K4: a delayed commit lands in a table that was deleted and made again](bug-k4-a-commit-in-a-table-made-again.md)
- [K5: HDFS was said to confirm a commit from memory, and does not](bug-k5-hdfs-syncs.md)
- [K9: `attach` misses a file of which it can see no holder](bug-k9-a-file-with-no-holder-in-sight.md)
- [K10: a table's files are read with their deleted rows if its log is out of sight](bug-k10-files-with-no-log-in-sight.md)
- [K11: a replaced coordinator answered from its old state](bug-k11-a-replaced-coordinator-answers.md)
- [K12: a restored copy of a cluster committed a job that the original had failed](bug-k12-two-copies-of-a-cluster.md)
- [K13: a job id of release 0.1 runs again once its Delta entry is cleaned away](bug-k13-an-id-that-left-no-trace.md)
- [K15: a `CHAR` that was added with a default reads unpadded](bug-k15-a-char-with-a-default.md)
- [K16 and K55: expressions that differed from DuckDB](bug-k16-expressions-that-differ.md)
- [K17: two other readers lost rows of a result under a filter](bug-k17-readers-that-lose-rows.md)
- [K18: nodes forgot revocations](bug-k18-nodes-forget-revocations.md)
- [K19: a worker that was cut off served revoked keys and dropped tables](bug-k19-a-worker-that-is-cut-off.md)
- [K20: the bytes that had overwritten an attached file were served](bug-k20-an-overwritten-file-is-served.md)
- [K22: the waits for witnesses](bug-k22-the-waits-for-witnesses.md)
- [K23: a restart waits after the clocks have jumped back](bug-k23-numbering-without-the-clock.md)
- [K24: jobs on several large tables that hang fail late](bug-k24-tables-that-hang.md)
- [K27: reads that hang in dozens of folders block a sound one](bug-k27-dozens-of-folders-that-hang.md)
- [K31: a fatal file kills another worker if the leader is lost with the first](bug-k31-a-fatal-file-and-a-lost-leader.md)
- [K32: a huge page filled `head` and `cat`](bug-k32-a-huge-page-fills-the-client.md)
- [K33: a join was failed as stuck after long work had failed once](bug-k33-long-work-that-fails-once.md)
- [K34: a lookup that was too large failed a valid query](bug-k34-a-lookup-too-large.md)
- [K36: a condition failed on a row that had no partner](bug-k36-a-row-with-no-partner.md)
- [K37: a large table on a slow store holds up other large ones](bug-k37-large-tables-wait-for-each-other.md)
- [K38: a cached join failed when it was written partitioned by a float](bug-k38-a-cached-join-with-both-zeros.md)
- [K40: a stopped local cluster could lose its ports](bug-k40-local-ports.md)
- [K45: unpublished files stay in a store](bug-k45-unpublished-files.md)
- [K47: needless advice to use `--force`](bug-k47-needless-advice-to-force.md)
- [K48: messages that name a wrong cause](bug-k48-messages-with-a-wrong-cause.md)
- [K49: Iceberg's version hint can go back behind another program's commit](bug-k49-the-version-hint-goes-back.md)
- [K52: an expected failure could stop showing its bug unseen](bug-k52-expected-failures-that-pass.md)
- [A version that one recovery had renamed took a dropped table's name at the next](bug-new-a-renamed-version-takes-its-name-back.md)
- [A `lazyjoin join` outlived the Spark driver that had started it](bug-new-spark-a-command-outlives-its-driver.md)
- [Plain files that the workers wrote for Spark lost their columns' metadata](bug-new-spark-lost-column-metadata.md)
- [W11: after `recover`, the id of an `unchanged` refresh ran again](bug-w11-an-unchanged-refresh-runs-again.md)
- [The testers' leads in SQL](leads-in-sql.md)
- [Random statements against DuckDB](random-statements.md)
- [A review of the oracles and tests that were widened after a failure](review-of-widened-oracles.md)
- [A seeded test of rival clients](rival-clients.md)
- [B161: the sort for signed zeros lost a write's order](bug-b161-a-sort-for-signed-zeros.md)
- [B162: an urgent statement that could not advance stopped a healthy one](bug-b162-a-stuck-urgent-join-displaces-another.md)
- [B163: the sort for signed zeros named a dropped column](bug-b163-a-sort-by-a-dropped-column.md)
- [B164: a seeded split overlapped once the Ray cluster had grown](bug-b164-a-ray-cluster-grows.md)
- [B165: Python sorted `dict.keys()`](bug-b165-the-keys-of-a-dict-were-sorted.md)
- [B166: urgent statements that recurred starved a longer one](bug-b166-urgent-joins-starve-another.md)
- [What the audit missed, and how it now finds it](what-the-audit-missed.md)
- [A repeat exits with 0 after a `RESTORE`](a-repeat-after-a-restore.md)
- [B167: a join erased rows of its own input after the table had got a new id](bug-b167-a-delta-table-with-a-new-id.md)
- [B168: a hosted coordinator exited with 1 for a job id that had committed](bug-b168-a-command-that-never-began.md)
- [B169: an export failed as stuck while workers read its files for their checksums](bug-b169-checksums-taken-for-a-stall.md)
- [B170: later copies of an attached file with a hidden name were never found](bug-b170-an-attached-file-with-a-hidden-name.md)
- [B171: a hosted worker gave up if its coordinator was replaced while it started](bug-b171-a-worker-retired-while-it-starts.md)
- [B172: the repeat of an unchanged refresh said that its version was lost](bug-b172-an-unchanged-repeat-after-a-merge.md)
- [B173: Python took some columns' names for syntax](bug-b173-python-took-names-for-syntax.md)
- [B174: `max` of a union of `CHAR`s was compared with its padding](bug-b174-the-greatest-of-united-chars.md)
- [B175: `sql` refused a full join `USING` a struct or a list](bug-b175-a-full-join-using-a-struct.md)
- [B176: a refresh blamed the statement for a change of plan](bug-b176-a-false-reason-after-a-fallback.md)
- [B177: a statement that started over erased a confirmed append](bug-b177-a-fallback-forgets-its-input.md)
- [B178: a statement that started over did not keep its cuts](bug-b178-a-fallback-loses-its-cuts.md)
- [B179: a recovery's new name for an attached version was never stored on full disks](bug-b179-the-new-name-of-an-attached-version.md)
- [B180: `cancel` said "too late" just after a restart](bug-b180-a-cancel-just-after-a-restart.md)
- [B181: a partition column was renamed by its folders](bug-b181-escapes-in-a-partition-columns-name.md)
- [B182: a Delta table with a backslash in its path could not be read](bug-b182-a-backslash-in-a-delta-path.md)
- [B183: `max` of untyped nulls was refused inside an expression](bug-b183-an-untyped-greatest-in-an-expression.md)
- [B184: a gateway's 404 was taken for an absent object](bug-b184-a-gateways-404-in-front-of-a-store.md)
- [B185: a job whose commit was refused kept other jobs out of its table](bug-b185-a-refused-commit-keeps-the-turn.md)
- [B186: `select` cut a name at a comma within its brackets](bug-b186-a-comma-within-a-names-brackets.md)
- [B187: `sql` gave up after 14 s, whatever its `--stall-timeout`](bug-b187-a-statement-gives-up-its-lookups.md)
- [B188: a worker that started on a full disk never had scratch](bug-b188-scratch-measured-once.md)
- [B189: a statement read a URL at the version of an attached name](bug-b189-a-url-read-at-an-attached-version.md)
- [B191: Iceberg partitions of the least integers](bug-b191-truncating-the-least-integers.md)
- [B198: a copy that was made again counted without being read](bug-b198-a-new-copy-counts-as-read.md)
- [B199: a copy that an unchanged refresh had abandoned stayed on a disk, unlisted](bug-b199-an-abandoned-copy-stays.md)
- [B200: a refresh failed if a kept file's only holder served no other worker](bug-b200-a-holder-that-serves-nobody.md)
- [B201: `run-job` reported the outcome of another command](bug-b201-the-outcome-of-another-command.md)
- [B202: Kubernetes altered the dollar signs of a job's command](bug-b202-dollar-signs-in-a-job.md)
- [B203: a refresh fails if both holders of a file have full disks](bug-b203-no-room-for-a-link.md)
- [B210: `exp` and `sin` had other bits on other processors](bug-b210-values-that-depend-on-the-machine.md)
- [B211: data files of other formats were left out in silence](bug-b211-files-of-other-formats.md)
- [B212: a shared file that was rewritten at its size and time was read as the attached one](bug-b212-a-rewritten-shared-file.md)
- [B213: `IS NULL` believed an old writer's count of nulls](bug-b213-a-false-count-of-nulls.md)
- [B270: `pow(10, -5)` was not `1e-5`](bug-b270-powers-of-ten.md)
- [B271: the rule for other formats missed rows and refused side files](bug-b271-rows-or-a-side-file.md)
- [B311: only its name leaves a file out](bug-b311-only-a-name-leaves-a-file-out.md)
- [B312 and B313: the list of side files lost rows, and refused ordinary folders](bug-b312-what-the-list-of-side-files-missed.md)
- [A review of the fixes to the last known losses, with B314 to B316](review-of-the-last-known-losses.md)
- [B261: the name of an attached Iceberg input is looked up again](bug-b261-an-inputs-name-is-looked-up-again.md)
- [B273: `--replace-partitions` believed an imported file's false count of nulls](bug-b273-a-false-count-erases-rows.md)
- [K25: a join crawls on a slow disk, behind a scarce uplink, or with `--placement even`](bug-k25-joins-that-crawl.md)
- [K30: more memory is outside the bound](bug-k30-memory-outside-the-bound.md)
- [K41: an append failed before it began, under throttled reads](bug-k41-an-append-under-throttled-reads.md)
- [K43: short joins pass the bound of 1.5](bug-k43-the-bound-on-short-joins.md)
- [K46: files of forgotten jobs stay on a worker](bug-k46-files-of-forgotten-jobs.md)
- [K60: an uploaded object lacked the bytes that its task wrote](bug-k60-an-object-without-its-bytes.md)
- [K61: processes ended with no error of their own](bug-k61-processes-that-were-killed.md)
- [K62: a worker once stayed silent after a pause](bug-k62-a-worker-silent-after-a-pause.md)
- [K63: leaders handed over every 4 s without end](bug-k63-handovers-without-end.md)
- [K64: a committed copy was once reported missing with no disk fault](bug-k64-a-copy-reported-missing.md)
- [K65: bytes were sent again on 400 calm machines](bug-k65-work-done-twice-on-a-calm-cluster.md)
- [W26: one worker holds a result's whole list of files](bug-w26-the-commit-of-many-files.md)
- [Interrupting every procedure](interrupting-every-procedure.md)
- [Refreshes in the simulator](refreshes-in-the-simulator.md)
- [Tests that raced](tests-that-raced.md)
- [B190: a Delta table was refused after a refresh that only deleted rows](bug-b190-a-refresh-that-only-deleted.md)
- [B192: a refresh erased an Iceberg table that was made from a copied definition](bug-b192-a-refresh-erases-a-copied-definition.md)
- [B193: a commit waited a minute for a trial rename that got no answer](bug-b193-a-trial-rename-gets-no-answer.md)
- [B194: a bucket that demands conditional writes denied the staged commit](bug-b194-a-staged-commit-is-denied.md)
- [B195: one throttled trial rename made a commit a conditional write](bug-b195-a-throttled-trial-rename.md)
- [B196: `recover` disbelieved true records of drops](bug-b196-a-backup-disproves-true-drops.md)
- [B197: a task committed twice](bug-b197-a-task-commits-twice.md)
- [B204: a partition column shadows a stored one](bug-b204-a-partition-shadows-a-column.md)
- [B205: a percent sign changes an input's digest](bug-b205-a-percent-changes-a-digest.md)
- [B206: an append fails after its table's log was made again](bug-b206-an-append-after-a-new-log.md)
- [B340 to B342: a scan forgot its keys, a refused copy counted as progress, and a task never fitted](bug-b340-a-scan-forgets-its-keys.md)
- [B421: the commit of a million files cost the leader its term](bug-b421-a-large-attach-costs-the-term.md)
- [B422: at 640 TB, passes for each event stuck the leader](bug-b422-passes-over-all-splits-stick-the-leader.md)
- [B371 and B372: stages were told as a change of leader, and an `OR` of coarse keys writes its pairs](bug-b371-what-an-or-of-keys-brought-out.md)
- [B207: an Iceberg table is refused after a refresh that only deleted rows](bug-b207-an-iceberg-refresh-that-only-deleted.md)
- [B208: a gateway's 404 is believed of a Delta log](bug-b208-a-gateways-404-on-a-delta-log.md)
- [B209: refreshes on scarce scratch fail as stuck](bug-b209-refreshes-on-scarce-scratch.md)
- [K14: a partition with no zone was read as UTC, and the wrong hour was replaced](bug-k14-partitions-with-no-zone.md)
- [B167, B220: a join erased rows of its own input after the table's log or location had changed](bug-b167-a-version-number-is-reused.md)
- [B260 to B263: what a second model found in the fixes to zones, own inputs and outcomes](bug-b260-to-b263-the-fixes-to-stores.md)
- [B221: a catalog was asked as the machine's role although `AWS_PROFILE` named another](bug-b221-a-catalog-ignores-the-profile.md)
- [B222: commits broke two rules of the Delta protocol](bug-b222-two-rules-of-delta.md)
- [B290, B291: printed rows lost an order in brackets, and windows over long rows exceeded the memory](bug-b291-windows-over-long-rows.md)
- [What an answer of a store or a catalog means](answers-of-stores.md)
- [Equality deletes: sets that remember their files](equality-deletes.md)
- [A long Delta log](long-delta-logs.md)
- [Glue, S3 Tables, and keys with two slashes](amazons-catalogs.md)
- [B512 and B519: results on the wrong server](bug-b512-a-result-on-the-wrong-server.md)
- [B532: a look for a commit waited behind other tables](bug-b532-a-look-waited-its-turn.md)
- [The wheel holds the binary once](the-wheel.md)

[An archive](runs/scripts-of-b87-to-b121.tar.xz) has rough scripts with which models showed the bugs from B87 on, and tried to break the fixes. [Another](runs/scripts-from-b122.tar.xz) has those from B122 on, and [a third](runs/scripts-from-b167.tar.xz) those from B167. [A fourth](runs/scripts-from-b207.tar.xz) has those from B207. Each takes a binary, and `--control`.
