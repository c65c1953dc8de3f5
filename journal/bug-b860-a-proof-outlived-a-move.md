# B860: a worker's proof outlived its catalog's move

**Found by** a model that tested the release binary, before the probe was released.

**How it showed.** A worker wrote a table. The catalog then moved to a copy of its bucket on a new server, while the worker still named the old one. Its next jobs committed files that only the old server had, and exited with 3. An existing table and a new one were both unreadable.

**Cause.** [A probe](proving-a-catalogs-server.md) was believed for as long as the worker ran.

**Fix.** It is believed only for the job that made it.

**Test.** `two_servers::nor_by_a_worker_that_was_right_until_the_catalog_moved`.

**Cost.** On a cluster, each job now probes, as each did with no cluster. It may do so again before its intent, if another worker or another job came between.
