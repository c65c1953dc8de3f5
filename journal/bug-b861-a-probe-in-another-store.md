# B861: a probe in another kind of store refused a sound table

**Found by** a model that tested the release binary, before the probe was released.

**How it showed.** A stand-in catalog kept new tables on its own disk, unless they were given a location. An append to one of its tables in S3 exited with 2, and spoke of another server. It had worked before the probe.

**Cause.** The probe's file was sought wherever the catalog had put it, here on the worker's disk.

**Fix.** A probe outside the table's kind of store is dropped unread, and counts as forbidden.

**Test.** `two_servers::a_probe_in_another_kind_of_store_stops_no_join`.

**Cost.** The job then touches its own table, as in [B790](bug-b790-an-exact-copy-of-the-bucket.md).
