# K5: HDFS was said to confirm a commit from memory, and does not

**Found by** a model that read the manual, which said that a write is synced only with `dfs.datanode.synconclose`. That is true of Hadoop's own client. Nobody had checked ours.

**It is no bug.** `hdfs-native` 0.14.8, which 48ea14f5 has too, sets `syncBlock` on the last packet of every block, and waits for its acknowledgement. Erasure-coded files use the same writer for each stripe.
A data node syncs such a block before it acknowledges. The name node syncs its edit log before it answers a rename.

We counted on Hadoop 3.5.0, with three data nodes and default settings.

| Writer | Replicas written | Synced |
|---|---|---|
| 48ea14f5, into Delta | 39 | 39 |
| 48ea14f5, into Iceberg | 48 | 48 |
| WebHDFS, as the control | 3 | 0 |

A first try read the counters through JMX, whose answers lag, and its control failed. No power was cut.

**Test.** `check_syncs` in `testing/stores/stores.py` would notice a release of the library that stops asking. The manual is corrected.

**Review.** A model that reviewed it agreed, from the library's code and the test's control. It did not repeat the counts.
