# Keeping a join's work through restarts

Twelve workers at 20 Mbit/s joined 154 MB from S3 to S3, which takes 17 s and moves 1,133 MB over all sockets. At about 80%, nodes were killed and started again. Each figure is one run on a busy machine,
so trust the bytes more than the times. DuckDB checked every result.

## All coordinators

A restarted quorum may have come from old disks, so a job first asks its table whether it has committed. It had no runner for joins meanwhile, and the leader closes whatever a worker has of a job without one. Every run was lost.

The leader now holds what each worker reports until the table has answered, and then plays it to the new schedule. Letting the join go on meanwhile would be simpler, but a job that has committed must write nothing more.

| | Traffic over a calm run's | Seconds after the restart |
|---|--:|--:|
| Before | 1.53 | 10.8 |
| Now | 1.002 | 3.8 |

## All workers, one by one

Their runs are gone, so the input must be downloaded once more. Four things made it much more than once, or left workers idle:

1. The first worker to return was assigned every split. When the next came, the balance took splits in their order, and the first in that order were the ones already begun. Those that nobody has begun now move first.
2. An early worker has more than its share, so its splits were scanned again elsewhere, although only a fifth of their rows was still to be sent. For objects, the excess is now weighed by the part of the join that is left.
3. A worker asked for tasks before its splits were drawn, and so seemed to have nothing to download. The first two took most of the tasks that were left, and the others then had none for 6 s.
4. Those tasks failed to reach the workers that were still down. That is reported for 5 s, so each returned as unreachable, and all other readers were told to scan its splits too.

| Traffic after the restart, MB | Return within 6 s | Within 12 s |
|---|--:|--:|
| Before, with a merge of the whole result | 1,466 | 1,717 |
| With no merge | 976 to 1,201 | |
| With 1, 2 and 4 | 755 | 709, 784 |
| With all four | 830 | 797 |

The traffic is now 0.7 of a new job's. **The time is not shown to be below a new job's**, which by arithmetic is 20 s and 23 s on workers that arrive so. Before, it was 35 and 42 s. With the third row it was 24 s in all three runs,
at loads of 100 to 210. The last row took 32 s at a load of 220, where the first 80% had taken twice as long as usual. What each of 1, 2 and 4 gains alone was not measured, and only 1 and 3 have tests.
