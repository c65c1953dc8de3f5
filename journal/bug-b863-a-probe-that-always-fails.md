# B863: a catalog that failed to create any table stalled jobs into those that exist

**Found by** a model that tested the release binary, before the probe was released.

**How it showed.** A stand-in catalog served and committed its tables, but answered each request to create one with 500, 429, a gateway's 404, or a 409 for a table that it then did not show. An append waited until its stall timeout, and exited with 1.

**Cause.** Those answers to [the probe](proving-a-catalogs-server.md) were taken for an outage, since giving it up would have left no proof.

**Fix.** The job touches its own table, as for [B790](bug-b790-an-exact-copy-of-the-bucket.md). In a true outage that fails too, and the job waits.

**Test.** `two_servers::nor_does_a_catalog_that_fails_to_create_any_table`, with all four answers.

**Cost.** One throttled probe costs a touch.
