# An attempt to break the handling of slow disks, and B521 and B522

A model that had not written [B482 to B485](all-faults-at-once.md) read them, and then tried them on the real binary and on new seeds. It found no wrong row, no lost copy and no replica that outlived its job.

## B521: two slow disks that hold little lapsed in turn

Seed 60732257 failed after 120 s with every copy sound. A holder of up to 4 MiB reads nothing while it waits for others, since one question reads all that it has. But a slow disk is asked for 1 MiB at a time.
So two of them each took 6 s, each lapsed while the other read, and the grace of one answer's time, 2 s, did not cover that. It is [B411](the-age-of-a-reading.md) again at a smaller size, and B485 only changed the timing.

Once the commit has been put off, a slow holder of over 1 MiB now reads on. That costs it further readings only in a commit that is already late. A grace of a whole pass would have let commits rest on older readings, and was not tried.

## B522: replicas took the room of the result

A replica stayed until its job ended, and a worker takes them until they fill a third to a half of its free space. Three workers had 20 MB of input each, in one copy, and 76 MB free. One disk was slow.
The other two took 14 replicas, filled up, and the join failed. Before B482 it committed its two copies, 105 MB in all, in 74 s.

A worker that has no room for a segment is now told to abandon its replicas for slow disks, if their files can still be had, and gets no more of them. The same join then committed twice, in 42 and 44 s on a busy machine. It costs a scan on the slow disk after all.
The worker deletes only a file that it fetched as a replica. `DeleteSegments` would have been shorter, but it may only follow a commit, and the simulator holds the leader to that. The leader cannot choose better targets, since it does not know their free space.

A new leader does not know its predecessor's replicas, and a restarted worker does not know its own. Those still stay until the job ends.

## What held

These are single runs on a busy machine, with rows compared with DuckDB's.

| Beside replicas on their way | Outcome |
|---|---|
| The source or a target is killed and restarted, or paused | Right rows |
| A target's disk fills up, or every replica rots | Right rows |
| The leader is killed; workers are ephemeral; racks, and a worker vanishes | Right rows |
| The source's files rot | Exit code 2, which names the file |

Of 2,500 new seeds from 873,100,000 none failed. Of 2,500 from 60,731,000 four did, where 48 had before these changes and those to the simulator's model and oracles. Beside B521's, they are 60731491, 60731561 and 60732907, whose jobs end late.
The ordinary seeds order few replicas: 87 in the first 2,500.

## Not mended

- While every link waits for a slow disk, the typical rate falls, and the time left is far too long. A join of 30 s showed 10 to 29 minutes.
- A disk that is slow from the start may not be found so while the others are idle. With short scratch, that took 50 s.
- With 44 or 56 MB free, the same join fails with or without replicas, although two copies of its result would fit on the three disks together.
