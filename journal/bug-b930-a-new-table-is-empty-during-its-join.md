# B930: a new table was created empty before its join, if its catalog forbade a probe

**Found by** a model that read the fix of [B512](bug-b512-a-result-on-the-wrong-server.md). It was never released.

**How it showed.** Other programs saw an empty table for the whole join, and a join that failed left it. Readers are promised the whole result or none.

**Cause.** With no probe, only the table's own metadata file can prove the server, and the job wanted its proof before any work.

**Fix.** The table stays staged. It is created only once its files are written, just before the intent. A probe that may not be dropped, which was the commonest way here, now serves as a proof.

**Test.** `two_servers::a_new_table_whose_catalog_forbids_a_probe_is_not_there_until_its_join_has_ended`.

**Cost.** With such a catalog, a wrong endpoint shows only after the join.

**Left.** The table is empty for the few requests before its commit, and stays if the job ends there or the server proves wrong. It cannot be dropped safely, since a drop has no condition. Glue and S3 Tables cannot stage, and assign the ids and the location that the files need, so there it is still created first.
