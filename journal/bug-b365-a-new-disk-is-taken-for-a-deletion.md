# B365 to B369: a new disk was taken for a deletion

## The problem

`attach --replicate` drops a file when one of its [owners](managed-copies.md#a-file-that-no-worker-lists) answers without it, and the commit deletes its managed copies.
An owner is only an address, so the second copies were deleted just when they were the last. No release had this.

The design's own notes named the first case. A review asked what else can stand at an owner's address, and ran each case on real processes against DuckDB. Every attach exited with 0.

| Bug | Steps | Rows | Warning |
|---|---|--:|---|
| B365 | An owner retires, a new machine takes its address, and the catalog is recovered from a manifest that names that address. | 7,000 of 10,000 | none |
| B366 | A disk is replaced, and `--accept-input` is given once, as the guide says, to the attach of another table. | 6,000 of 9,000 | none |
| B367 | A disk is replaced, and the next day's file is written to it before the attach. It is then no longer empty, which was the only sign. | 7,000 of 10,000 | none |
| B368 | A file has only managed copies, both workers are down for a moment, and the attach has `--allow-absent-workers`. | 5,000 of 6,000, for good | only that workers are down |

B367 takes nothing but the failure that the flag is for. The simulator missed them all, since none of its users writes to a new disk or passes those flags.

## Options for the first three

| Option | Verdict |
|---|---|
| Restore no owners from a manifest, and find them again by listing | Mends only B365. |
| Disown a worker in every table when its input is accepted | Mends only B366. |
| Keep, with a warning, the files of an owner that lists none of them | Doubles every row of a table that is written again under new names. |
| Record the identity of the `--input` folder with each owner | Exact for a new disk, and needs no guess. It changes the protocol, the catalog and the manifest, and an image of a disk keeps its identity. Not built. |
| Fail if an owner lists under half of the paths that it had | Chosen. It mends all three, stores nothing, and neither loses nor doubles a row. |

It is half, and not one, because a job that is run again puts a few old names on the new disk. `--accept-input` keeps the files.
`--allow-absent-workers` does not overrule the refusal, since a nightly job with single copies is likely to pass it always.

## B368

The flag now leaves out only a file of which the catalog knows no copy, and not while any worker is still listing or confirming its store, as after a recovery. A worker that is down keeps its copies in the catalog until it is retired.

## What is left

The first three were [fixed later](bug-b373-a-half-restored-disk.md).

- A user who does delete most of one worker's files must attach once without `--replicate`. That copies everything again, and drops the files that have no owner. The folder's identity would remove this cost.
- A new disk on which half of the files were restored is believed.
- Straight after a recovery, the catalog does not know the copies of a worker that goes down before it has confirmed them, so `--allow-absent-workers` can leave their files out.
- Rows of an ownerless file that the user writes anew, with other bytes, are taken for new rows. Each attach that keeps such a file says so.

## B369: a file that was put back under another name

A file that has lost its owners stays, so its rows counted twice if the user put it back under another name: 12,000 for 11,000. At first each attach only warned of that.
Equal checksums do not prove a move, so neither file can be dropped. Refusing all equal files would refuse a table whose daily partitions are the same snapshot.
So an attach now fails if a file that is new has the bytes and the partition values of one that it keeps, and says how to state either meaning. This fix has had no second review.
