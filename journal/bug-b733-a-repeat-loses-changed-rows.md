# B733: a repeat that finds its commit reports no `changed_rows`

**Found by** a model that tested the release binary. **It is open.**

## How it showed

With no cluster, a `DELETE` on a Delta table reported 7 changed rows. Its repeat exited with 0, and had no such count. A `MERGE` into an Iceberg table did the same.

## The cause

By reading: the receipt in the table does not keep that count.
