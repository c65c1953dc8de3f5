# B661: `--replace` through the wrong server took a sound table for damaged

**Found by** an independent review by a model, at 8c22211a.

**How it showed.** `AWS_ENDPOINT_URL` named another server with a bucket of the same name. A replacement exited with 0, and the table could no longer be read.

**Cause.** The table's manifest list was missing on that server, and a replacement may commit over a damaged table.

**Fix.** The server is [proved](proving-a-catalogs-server.md) before the join, and again by the worker that makes the intent, before it reads any manifest. The second is needed because workers can have different settings.

**Test.** `two_servers::no_kind_of_table_is_committed_through_another_server`, with a dry run and a table that has no snapshot.

**Cost.** One `HEAD` before the join, and one for each intent.
