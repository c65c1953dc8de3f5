# B790: an exact copy of the bucket passed for the catalog's server

**Found by** the model that fixed [B512](bug-b512-a-result-on-the-wrong-server.md), while it listed what that fix cannot see.

**How it showed.** Your endpoint names a copy of the catalog's bucket, and you may not create and drop a table in its namespace. The job committed files that were only in the copy, and exited with 3. The table was unreadable until they were copied back.
So it was with any rights if the copy was on Amazon's own servers and had kept its times. Reading the code showed two more ways: a probe that a killed job had left counted if it could be dropped, and an old manifest list counted if the metadata file was denied.

**Cause.** An old file was taken for a proof, and a copy has all old files.

**Fix.** Only a file that the catalog has written at this job's request counts. A job that gets no [probe](proving-a-catalogs-server.md) touches its own table, and one that finds another's probe touches that. If it may do neither, it is refused.

**Tests.** `two_servers::nor_through_a_copy_if_the_catalog_forbids_a_probe`, and the one after it. The case of Amazon's servers was not run.

**Cost.** A touch is two more versions of the table's metadata. On Amazon's servers, catalogs other than Glue and S3 Tables are now probed too.
