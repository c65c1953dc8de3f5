# B140: a dead data node of HDFS stalls a join

A model that tested the connectors found it. With one of three data nodes dead, a join of 4 s took about 135 s, or had not ended after 160 to 200 s.
Some blocks were committed with one replica, possibly by the name node's choice. With a data node that hung, small joins took 182 and 482 s.

It is open. No fix was tried, and only the finder's script shows it: `clients/hdfs_dead_data_node.py` in [the archive](runs/scripts-from-b122.tar.xz).
