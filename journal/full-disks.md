# Input files on full disks

## The problem

Two of twelve workers had full disks, and held both copies of five files. The join failed as stuck. Each holder failed its scan, since the runs did not fit in memory, and was backed off in favour of the other.
With only one holder, the join halved its pass again and again in the hope that the runs would fit in memory, and failed after 315 s on a stall timeout of 20 s.

The simulator had never objected. Its oracle took any worker with a lasting fault to be no source of input.

## The design

A full disk can still be read. So a worker with room gets a temporary replica of the file, as it already did from holders that crawl, and becomes one more holder (`scheduler/senders/full_disks.rs`).

- A split is *stranded* when a holder's last scan failed for a full disk, no other holder can scan, and nobody serves it.
- A replica is now of a file, and not of a split, so a large file is sent once. It is streamed from one holder, like a second copy. Ranges of 8 KiB cost a round trip each.
- Tries go on for as long as the job runs, and move from worker to worker. All have one id, so the stall detector counts them as repeats, and a join whose replicas never arrive still fails.
- After four tries the join also shrinks its passes, as it does at once if no worker has room. That used to happen only for a file with one holder.
- A replica cannot be deleted before its job ends, since that takes a logged entry. So a worker refuses one unless it has room for all of its replicas twice over.

The twelve workers now commit in 18 s, with 462 MB on the wire. The simulator's only holder commits after 273 s, nearly all of which are its slow scans and joins.

## What was weighed or dropped

- **Always shrink the pass.** Every worker would scan all of its input again for each memory's worth of the full worker's runs. Not built.
- **Scan the file over the network, with no replica.** It needs no room for the file, but sends it again in every pass, and the scan would have to check ranges from a peer. Not built.
- **Shrink as soon as every worker has overflowed once in a pass.** Built, and removed. With 20 MB free on all six disks it took 5.9, 6.3 and 6.9 GB, against 5.3, 5.6 and 7.8 GB without.

## Tests

The simulator now models replicas, and its oracle counts a worker whose disk is only full as a source of its files. Ordinary seeds rarely need a replica: 12,666 of them ordered 113.
So the seeds from 900,000,000 let no run fit in memory, and fill the disks of all holders of one file. Of the first 12,000 fresh ones, six failed:

- In three, a replica crossed a slow link for minutes. The oracle did not count that as progress, and now does, once for each replica. The scheduler also moves a replica off a slow link if it can.
- In two, a holder whose disk errors had ended was backed off for longer than the stall timeout had left. Such a holder no longer counts while the join stands still.
- In one, the only worker that could reach the file was a holder that had lost its own copy. It can now be given the replica.

| Seeds | Before | After |
|---|---|---|
| 12,666 of the seven older families, from 37,000,000 in each | 2 failed | the same 2, both late retirements (537001765 and 837001144) |
| with full disks, from 947,000,000, under the new oracle | 396 of 1,000 failed | 0 of 6,000 |
| the 12,000 above, from 937,000,000 | not run | 0 |
