# Showing that an attach is complete

Release 0.1 could commit a table that lacked files, with exit code 0. Three ways were found from outside:

| Setting | Result |
|---|---|
| Four workers hold two copies of each file. Two restart without `--input`, or with an empty mount point. | 25 rows of 30, and no warning |
| Three workers hold one copy of each file, but two of a single file. One is stopped. | 20 rows of 30 |
| Two workers have the same `--advertise`. | 30 files of 40 |

In each, a worker that had not looked was taken for one that had found nothing.

## A worker that is down

[The old rule](patience.md#an-attach-while-a-worker-is-down) inferred the number of copies from the files that it saw. No better threshold can
exist: a file that lies only on the dead worker changes nothing that the others report. So the rule was deleted, and the fact now comes
from the user, as `--min-copies`. The attach checks that statement against every file that it does see. A unit test tries all 3,375 layouts
of three files on four workers, with each of the 16 sets of dead workers.

The cost is that a cluster with one dead worker no longer attaches without a flag.

## A worker whose disk is not mounted

An unmounted disk is an empty folder, and a worker may rightly have an empty folder. These options were weighed by argument, not measured:

| Option | Verdict |
|---|---|
| Refuse every empty input. | No. Workers that only compute would need a flag on every attach. |
| Keep a marker file in the input. | No. A worker never writes there. |
| Remember the input in `--data`. | No. A worker must be able to restart with a wiped disk. |
| Remember the folder's inode in the catalog. | No. A container may get a new empty folder at every start. |
| Remember in the catalog that the input was given, was a mount point, or held files. | Chosen. It is three booleans for each worker. |
| Refuse uneven copies while some worker's folder is empty. | Chosen as well, since a first start has no past. It can only refuse, never vouch, and `--min-copies 1` overrides it. |

Memory alone would refuse a worker whose files were simply deleted, which may happen every night. So a worker looks at its input twice a second,
and reports it as *emptied* when the very folder that held files, by device and inode, now holds none. An unmount uncovers another folder.
Files that are removed while the worker is down cannot be told from an unmount, and take `--accept-input` once.

## Two workers with one address

The leader took every new incarnation for a restart, so the two evicted each other for ever. The simplest proof of a duplicate is that a replaced
incarnation says hello again. But by then the healthy worker has been evicted, and it would be the one to be refused. Having each worker dial its own
address fails behind some NATs, and finds nothing when both advertise `127.0.0.1`.

Instead the newcomer waits while the leader pings the incumbent. An answer proves that both ran at once. If the session ends or falls silent, the newcomer
takes over, so a restart after a power cut waits until the old session counts as silent, and one after a kill does not wait.

Refusing the second worker is not enough: it exits, is on no roster, and the next attach would still have 30 files of 40. So the catalog keeps the host
and path of its input until a worker enrols with that input.

## What the chaos run found

The new fault `Unmount` takes the input from one worker, or from both holders of some files, and attaches a table meanwhile. With the rule weakened on purpose
(`planted/attach-without-two-inputs.patch`), all 4 such attaches in two rounds were reported as wrong results.

Its first run on the real code had 17 violations in 59 joins, none of them in an attach. A *join* whose two holders were unmounted failed at once with exit code 2,
said that the file "has changed", and advised attaching again. That is the same mistake in another place, and I had not looked for it there. A missing file under an
input that is itself missing or empty is now a fault of the disk, which the join waits out. The same seed then had no violation in 59 joins.

## Job ids

A repeated `--job-id` answered "committed" for a load of other files, and for a join whose table had been dropped. It now succeeds only if the table is still that job's.
To bind a join to the *versions* of its inputs would break a script that attaches again and then retries its join, so it is bound to their files' checksums. An attach
compares only names and sizes, since checksums would mean reading 160 GB on each worker, and a join checks them anyway.
The binding of a join was [later undone](bug-n2-a-repeat-after-an-input-changed.md), since it refused a retry whose result stood.

## Scratch

A worker deleted `scratch/` in its `--data`, whoever had made it. A marker file in that folder would not be in the folders that 0.1 wrote, and would vouch for files that
someone added later. So each file's own name is the proof, and the folder is never removed. A folder under `store/` was at first still removed whole, as it is named by a job's random id. That deleted a note left in it, so it now follows the same rule, and goes only once it is empty.

## What an independent check found

Someone who had not seen the code tried variations of the known defects, and two still lost rows with exit code 0.

- A worker that was restarted with `--input` naming another folder, which was not empty, passed every check: 2 rows of 3. The
  history now has the path of the folder that held files. It leaves out the host's name, which changes when a container is replaced.
- Two of four workers that were started without `--input` from their first day gave 25 rows of 30. No history can show that, and a
  worker may rightly have no input, so the attach still commits. It now warns when copies are uneven while a worker has no file, and
  `--min-copies` makes that an error. With one copy of each file there is no evidence at all.

## Each reason for which an attach is refused

As of release 0.2.

| The error says that a worker | Why it matters | If that is intended |
|---|---|---|
| is down | It may have any files. | Retire it. |
| cannot read its `--input` | The folder is missing, or cannot be listed. | Restart it without `--input`, and pass `--accept-input` once. |
| had an `--input`, and now runs without one | The flag may have been forgotten. | Pass `--accept-input` once. |
| has an `--input` that was a mount point, or that held files and is now empty | The disk may not be mounted. | Pass `--accept-input` once. |
| had files in one `--input`, and now runs with another | The flag may be mistyped, or another machine may have its address. | Pass `--accept-input` once. |
| has an empty folder, while some files have fewer copies than others | The disk may never have been mounted. | Pass `--min-copies 1`. |
| has an `--input` that has always been empty, and `--min-copies` is 2 or more | Together with the other such workers, and those that are down, it could hold every copy of a file. | Pass `--accept-input` once. |
| is the only holder of a file | Files that lie only on a missing disk or worker would leave no trace. | Pass `--replicate` or `--min-copies 1`. |
| was refused, since another advertises its address | It is not a member of the cluster, so it was not asked. | Pass `--accept-input` once, with that address. |

The catalog remembers what each input was, so this holds for a worker whose `--data` was wiped too. So does the worker, for a catalog that has to be recovered. If you delete all files
under a running worker and keep the folder itself, the worker sees that, and no flag is needed.

An attach also waits for a worker that has called the leading coordinator and has not yet joined, as workers do just after `init`.
