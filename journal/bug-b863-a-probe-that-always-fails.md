# B863: a catalog that fails to create any table stalls jobs into those that exist (open)

**Found by** a model that tested the release binary, before the probe was released.

**How it shows.** A stand-in catalog served and committed its tables, but answered each request to create one with 500, 429, a gateway's 404, or a 409 for a table that it then did not show. An append waited until its stall timeout, and exited with 1. Nothing was published.

**Cause.** Those answers to [the probe](proving-a-catalogs-server.md) are taken for an outage.

**Why it is open.** A job that gave the probe up after some such answers would, in a true outage, commit through a copy of the bucket. A catalog that states your `s3.endpoint` is not probed.

**Test.** `two_servers::nor_does_a_catalog_that_fails_to_create_any_table`, which is expected to fail.
