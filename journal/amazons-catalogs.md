# Glue, S3 Tables, and keys with two slashes

None of this has been run against Amazon. The behaviour comes from public reports: Trino's issue 28739 and DuckDB's Iceberg issues 549 and 1128, which quote Glue's answers and its manual. The tests imitate those.

## A catalog that cannot stage

We create a table by staging it, and then committing its definition and its first snapshot together. Glue and S3 Tables refuse the staging, so no table could be created.

| Option | Verdict |
|---|---|
| Send only the commit, with `assert-create` | That is the second half of staging, and the table's location and ids would be unknown. |
| Create the table just before the commit | S3 Tables tells the location only once the table exists, and the job's files go there from its start. |
| Create it first, and drop it if the job fails | No catalog drops on a condition, so a rival's commit could be dropped with it. |
| **Create it first with a mark, and take a marked table that never had a snapshot for a free name** | Chosen. |

The rows still appear in one commit, exactly once. Two jobs that both want to create the table both find it free, and the second conflicts at its commit. A job after a failed one gives the table its own columns.
**The cost:** a reader can see an empty table while the first job runs, and after it has failed. A dry run creates nothing, and so cannot learn the location.

Glue also wants the location from us. We first asked every such catalog for its namespace's location, but S3 Tables chooses its own, so we now ask only after a complaint.

## A bucket that cannot list or delete

A commit listed its job's folder three times: for other tables above it, for the flags of a restored cluster, and to check its files. A bucket of S3 Tables holds one table, so the first is moot. The flags guard against our own deletions, and we make none there. The files are checked with a HEAD each.
We go by the bucket's name, as for directory buckets. Going by a 405 would let one wrong answer of a gateway switch the flags off for one of two clusters.
A refresh keeps its record in files that the table does not name, which the service deletes, so it is refused.

## Two slashes

The `object_store` crate parses no path with an empty name, but it can join one, and sends it as it is. So a file that a manifest names is read.
One such key also failed a whole listing, inside the crate. We already check each page on its way in, and now take out the empty objects there. Any other such key is refused by name: leaving it out could lose rows, and Hadoop's readers cannot see it.
A listing of one level shows only the folder `a//`, so a glob then lists that folder's parent in full.
