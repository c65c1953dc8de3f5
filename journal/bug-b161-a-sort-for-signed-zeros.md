# B161: the sort for signed zeros lost a write's order

A model that tried to break [the fix of K38](bug-k38-a-cached-join-with-both-zeros.md) found it. A cached frame with no join was sorted within its partitions, lost its sort key, and was written partitioned by a float.
Once the added sort spilled, 168,240 of 900,000 rows were out of order. That fix was undone, and no release had it. It has no test of its own.
