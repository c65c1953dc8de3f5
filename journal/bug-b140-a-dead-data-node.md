# B140: a dead data node of HDFS stalls a join

**Found by** a model that tested the connectors. With one of three data nodes dead, a join of 4 s took about 135 s, or had not ended after 160 to 200 s. Some blocks were committed with one replica.
With a data node that hung, small joins took 182 and 482 s. Its script is `clients/hdfs_dead_data_node.py` in [the archive](runs/scripts-from-b122.tar.xz).

**Cause.** The name node goes on choosing a dead node for 630 s. Hadoop's client asks for another pipeline without that node. `hdfs-native` 0.14.8 cannot, and blames the first node of a pipeline for the failure of any. With three nodes, every write failed.

The single replicas very likely came from our retries. Each failed try books a block's room on its nodes for up to 20 minutes. We saw 500 such blocks fill a disk with 55 GB free, and Hadoop's own client then got one replica, or none.
That also explains why a join sometimes ended: the dead node was booked full first.

**Options.**

| Way | Outcome |
|---|---|
| Release 0.16.1 of the library | By reading, it has the same faults. |
| Its settings for replacing a failed node | By reading, they act only after the healthy nodes have been dropped. |
| A patched copy of the library, or a client of our own | It is the only whole fix, and means keeping about 20,000 lines. |
| Begin the file again, at last with two replicas | Built. |

**Fix** (`storage/src/stores/hdfs/`). A file is begun again until its pipeline works. Further tries have one block, so that a later block cannot fail the whole upload. From the third on they have two replicas, and the name node is asked for the rest before the file gets its name.
A try that is late, to read or to write, gets another beside it. A timeout would instead have failed every try on a cluster that is merely slow.

Our first version made two tries with three replicas for every file, which booked 360 to 1,050 blocks on each node. Now three such files in a row make the next skip those tries for a minute.
That booked about 200 on each live node in one run, and up to 680 in another, where the name node seemed to shun a busy node. So late tries now pause too.

| Hadoop 3.5.0 with its defaults, on a busy machine | Before | After |
|---|---|---|
| write, one of three dead | not ended after 160 s | 3 to 6 s in five runs without the pauses, and 18 s in one with them. Every block had two replicas. |
| write, one of five dead | not run | 2 s |
| write, one of three paused | not run | 12 s |
| read, one of three paused | 182 and 482 s | 8 s |

**Cost.** One more sync for a file that is uploaded in parts. Under the fault a file may count with two synced replicas where Hadoop would have three.

**Limits.** On small disks the failed tries can still book the room that other writers need. The library does not show how many replicas the name node chose.
And by reading, a worker on the dead node's own machine is always given that node first, so it still cannot write until the name node avoids it. We could not run that on one machine.

**Tests.** `check_dead_data_node` in `testing/stores/stores.py`, which `./test-stores hdfs` runs, and the unit test in `hdfs/patience.rs`.
