# B132: an HDFS input that was replaced by a smaller file aborted workers

**Found by** a model that tested the clients, with real HDFS. It renamed a smaller file over an input. Workers died in 4 of 25 joins, once all three.

**Cause.** The library checks a read against the file's status, and then opens the name again. It panics if the range passes the end of what it has opened. A longer file would have been cut to the old length.

**Fix.** `stores/hdfs.rs` reads for itself, and looks the file up again if the one that it has opened has another length. The join then fails and names the file. Catching the panic would have left the second fault. No request is added.

**Test.** `check_replacements` in `testing/stores/stores.py`, which needs a real HDFS and so runs in `./test-stores`.
