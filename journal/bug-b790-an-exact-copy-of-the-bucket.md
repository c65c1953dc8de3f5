# B790: an exact copy of the bucket passes for the catalog's server (open)

**Found by** the model that fixed [B512](bug-b512-a-result-on-the-wrong-server.md), while it listed what that fix cannot see.

**How it shows.** Your endpoint names a copy of the catalog's bucket, which has an existing table's current metadata file. The copy was made within a minute of that commit, or kept its times, as replication does.
The catalog states no `s3.endpoint`, or you may not create a table. The job commits files that are only in the copy. It then misses the catalog's new metadata file, and exits with 3. The table is unreadable until the files are copied back.

**Cause.** Nothing that can be read tells the two servers apart, so [the probe](proving-a-catalogs-server.md) is not made.

**What would fix it.** A probe before every job into an existing table, or a commit that only sets a property. Each changes the catalog for every append of every user whose catalog states no endpoint, and the first still fails those who may not create a table. Neither was built.

**Test.** `two_servers::nor_through_a_copy_that_has_kept_its_times_if_the_catalog_names_no_server`, which is expected to fail.
