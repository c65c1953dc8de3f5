# Optional work never fails a job

## The problem

Six workers with 20 MB free each joined 0.2 GB into S3. The join finished, and then failed as stuck in 3 of 5 runs, while merging its small files.
A merge needs disk for its pieces and for its output. Each try filled a disk with downloads and failed, and was repeated without limit. In one more run, 223 merges had failed after 180 s, for 6.8 GB of traffic on loopback.

## The design

A task of a compaction must write its list of files. Merging is only a way to make that list shorter. So a task can be asked not to merge, and then accounts for the same pieces as they are. Tasks of both kinds can be mixed in one result.

| The leader | when |
|---|---|
| gives a worker no more tasks, while others remain | its disk was full, or it failed or lost three tasks in a row |
| asks one task not to merge | it has been begun eight times, or merging has taken as long as the join and at least a minute |
| gives up all merging | no worker remains, or the job has stood still for half of its stall timeout |

So a worker wastes at most four tasks for each that it ends, or two if its disk is full. The case above now commits after six failed merges.

The small pieces of a partitioned task are blocks in a pack, and must be rewritten in any case. A task that does not merge takes them in rounds, and halves a round whenever the disk is full, down to one piece. The join has already had room for that piece's whole segment.

If a piece fails its checksum in a merge, it is read back from the store. Otherwise the fallback would publish a file that is known to be damaged.

## What was weighed

None of these was built.

- **Count failures for each task only.** A full disk fails at once, and so is the first to be free again. Two full disks would use up the tries of task after task, while ten workers had room.
- **Ask for the free space first.** It changes between the answer and the write, and says nothing of merges that fail for any other reason.
- **Merge from the store to the store, with no disk.** That needs a Parquet merge over ranged reads, and an upload of unknown length. It would be faster too, but merges would still fail for other reasons.
- **Fail if the user has passed `--target-file-size`.** Hours of right rows are worth more than the size of their files, and the warning tells.

## The other optional work

| Work | Could it fail or stall a job? |
|---|---|
| Merging in `export`, and in a join into a folder | Yes, on a disk with no room for the merged file. The small files now stay, with a warning. |
| A temporary replica from crawling holders | Yes. Receivers were told of no source until it arrived, even if its worker's disk hung. It is now given up then, and whenever the join stands still. This was found by reading, and has no test. |
| Any temporary replica | It could take the room that segments need. A worker now takes one only if it has room for all its replicas twice over. |
| Samples and size estimates | No. Each round is waited for at most 4 s, and a failure is ignored. |
| Extra scans for scarce uplinks | No. The first one that lacks room ends them all. |
| Twins and races | No. The wait for a twin has a limit, and either task is enough. |
| Deleting orphans | No. It begins after the job has ended. |

The last four rest on reading.

## What is still open

- If the leader changes after it has given up merging, the next one does not know of the tasks that ended unmerged, so the summary may lack the warning.
- Most of the traffic in the case above was not merging. The join itself took 5.3 to 7.8 GB on loopback in six runs that all committed, since such disks force it to download its input in about eight passes, some of which overflow.
