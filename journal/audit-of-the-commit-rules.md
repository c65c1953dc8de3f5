# An audit of the new commit rules, full disks and heavy joins

The reviewer is a model that had written none of the work. It listed [what the documents newly promise](../testing/audit/promises.md#promised-in-release-02), ran [the recorded audit](../testing/audit/README.md),
tried scenarios of its own, and read every fault test that had changed since d6c88c6. All runs used builds for tests, on a machine with three to five times as much work as cores.

## The recorded runs

All were `--small`, with fresh seeds. Together they had 137 minutes, 199 rounds of 36 kinds, 49,951 requests, 852 faults and 6,878 commits. No row was wrong, and nothing that was confirmed was lost.

| Commit | Seed | Rounds | Requests | Violations |
|---|---|---|--:|---|
| 537a59f | 8101 | old disks, standbys, commits in doubt | 7,437 | none |
| | 8102 | recoveries, full and swapped disks | 2,700 | none |
| | 8104 | attaches, errands, full disks | 8,984 | 45, the reviewer's own |
| | 8105 | commits in S3 under its faults, recoveries | 5,047 | none |
| 7053480 and a draft of the fixes below | 8107 | errands in S3 | 1,620 | none |
| f42d52b | 8108 | the same, with a new errand for P163 to P165 | 2,267 | none |
| | 8110 | errands | 3,530 | none |
| 2cd8fa1 | 8201 | as 8101, and no witnesses | 4,841 | 1, of P36 |
| | 8202 | recoveries, replacements, clocks | 2,648 | none |
| | 8203 | crashes, damage, storms, attaches | 6,535 | none |
| | 8205 | commits in S3, standbys, recoveries | 4,342 | none |

- **The 45** were all in the two errands that use Python. The reviewer had copied the rig without the package. Seed 8110 had it.
- **P36.** One worker kept 13 files of three jobs. Those had ended while two workers of four were paused, so none could be confirmed. Two coordinators then returned on old disks, and began an epoch while that worker was paused too.
  The catalog forgot the jobs, as it may, and it never deletes a file only because it does not know it. d6c88c6 has the same rule, and [the manual](../docs/operations/operating.md) gives `recover --delete-leftovers` for such files.
  The check was left as strict as it was.

## What reading found

| Fault | Fix |
|---|---|
| A repeat called a commit lost, and advised another `--job-id`, if release 0.1 had made it and its entry was cleaned away. Following that advice appends the rows twice. | It exits with 3, unless a record shows that a later release wrote the version. |
| It said the same of an Iceberg job with a generated id, once its snapshot had expired. | It exits with 3. |
| A new leader starts its joins before any worker has connected. None then counted as heavy, so four started at once. | Joins that had not begun wait as if the workers were the smallest. Those that had begun are taken over, or their work would be dropped. |

With 40 joins of 2,500 columns on two workers of 16 MiB and one failover, the higher peak was 54 MiB before that fix and 36 after, in one run each. All 40 committed, and the last waited twice its stall timeout.

## Scenarios that found nothing

- **Maintenance by Spark 4.1.4,** between a cluster's appends and their repeats, in a shared folder. For Delta: expiring transactions, both kinds of checkpoint with a cleaned log, `OPTIMIZE`, `VACUUM`, `RESTORE` and `CREATE OR REPLACE`.
  For Iceberg: a rewrite, a rollback, a replacement and an expiry. Every repeat exited with 0 and added nothing. After `DROP TABLE` and a new table it exited with 2.
- **An Iceberg folder that d6c88c6 had written** took every mode of writing, empty results and six joins at once, with no cluster and no `--sole-writer`.
- **Full holders and tight disks.** 79 joins of a partitioned folder had both holders full, or 8 to 45 MB free on the disks while they merged. A worker or the leader was killed in 55. All gave DuckDB's rows, and six warned of unmerged files.
  In the 17 that lost their leader, the summary's time was within 0.1 s of the client's.

The deletion of unnamed files and the order of the locks for long texts were only read. Kills were timed by the clock, so it is not known how many met a replica or a merge.

## The tests that changed

- The simulator's oracle knew a replica's first transfer by an id that the leader chooses, so a new id for each try would have passed for progress. It now goes by the file.
- `a_repeat_of_an_unknown_job_only_looks…` no longer checked that the repeat of a committed job succeeds. It does again.
- The tests of "Two copies", "Version hint" and a lone coordinator that ran on now accept what they used to expect as a failure. Each matches an [assumption](../docs/reference/guarantees.md#assumptions), so those promises hold only under it.
- A level of HDFS in pages is now tested only by `testing/stores`, against a real name node.
- The others are as strict as before. The bound on memory is easier to meet by the size of the code, which [was the decision](private-memory.md).

The ids of release 0.1 are beyond any program that has only the table. [Late writes](repeats-and-assumptions.md#late-writes) may not be. A commit could be staged in the table's folder, and then be copied to its name on the condition that this is absent.
Deleting the table deletes the source too, so a delayed copy would fail. It needs a store with conditional copies, and was neither built nor tried.
