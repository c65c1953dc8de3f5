# A version that one recovery had renamed took a dropped table's name at the next

**Found by** a model that read the operator's tools.

**How it showed.** A second recovery gave `t` to a later version, and renamed the older one to `t.VERSION`. `t` was dropped. After the next loss of the catalog, `t` was back, with the older rows.

**Cause.** `Tables::restore` renamed the version only in the catalog, so its manifests still said `t`.

**Fix.** The renamed version is owed a new manifest, which is stored in the round that confirms the step. Of two manifests of one commit, a recovery already prefers the renamed one.

**Not covered.** A recovery that sees none of the three new keepers, but an older one.

**Test.** `a_version_that_a_recovery_has_renamed_does_not_get_the_name_of_a_dropped_table`, in `records_of_drops.rs`.
