# Attaching an unchanged table again

## The problem

Every attach read every byte of every copy, to compute the checksums. A nightly job attaches its inputs again before each refresh, and at full size that is 320 GB on each worker.
None of the refresh's figures included it. Earlier fixes had given files in stores and shared folders a stamp, but not those under `--input`.

## The rule

A worker records each file's description with its inode, size, time of modification and time of change, and skips the file only if all four match. `touch`, `rsync -t` and `cp -p` can restore the first three. Nothing but the clock sets the last.

| Trap | Answer |
|---|---|
| A write in the same tick as the last one changes no time. Git calls such a file racily clean. | A file gets no record unless its time of change was two seconds old before it was opened. |
| That compares the file system's clock with the worker's. An NFS server's may be minutes behind, and some FUSE file systems have no true time of change. | Only eight local file systems get records. Two readings some time apart would prove a stamp on any clock, but `--input` is meant to be a local disk. |
| Rot, a write to mapped memory, and one `write` that lasts for seconds all change bytes and no time. The stale checksum would then fail every join, and the advice to attach again would never help. | A read that finds another checksum disproves the record, until the process ends. |
| The first scan hashes a whole file unless the hashes of its chunks are in memory, so the reading would only have moved to the join. | The record has those hashes, at 8 bytes for each MiB. |
| Another build may estimate or name things differently. | The build and the protocol's version seed the record's checksum. |

The test of the tick could not make a real write land in the same tick on demand, and recent kernels give a finer time to a file whose times have just been read.
It writes to mapped memory that is already dirty, which changes no time either, straight after an attach.

## Where the records lie

| Option | Verdict |
|---|---|
| In the catalog | The leader would send each worker its stamps and hashes, and they would be in every snapshot. Not built. |
| One small file for each input, deleted after 40 days without use | Built first. It leaves garbage for weeks after a drop, which breaks the promise that a worker's disk empties, and it costs a seek for each input. |
| One file for each attach, in its job's folder | Chosen. The table's tombstone deletes it, on a worker that was away too, with no new mechanism. |

The price is that `drop` followed by `attach` reads everything, and so does an attach that was interrupted before its worker had finished.

## Figures

Four workers on one busy machine, with a table of 940 MB in two copies, in memory. The old build is a release build and the new one a test build.

| | Read by the workers | Their CPU | Time |
|---|--:|--:|--:|
| Before, three repeats | 2,685 MB | 1.4 to 1.9 s | 2.1 to 4.2 s |
| Now, the first attach | 2,685 MB | 2.6 s | 2.4 s |
| Now, three repeats | 0.14 MB | 0.04 to 0.05 s | 0.08 to 0.14 s |

The records took 59 kB. A repeat of the same `--job-id` still reads one copy of each file, and so does a retirement, since both promise a reading.
