# B674: `database` was ignored, so dev replaced prod

**Found by** an independent review by a model. Two targets differed only in `database`. After a run of dev, prod's table had 10 of its 1,000 rows.

**Cause.** dbt requires the key of every adapter, and no name used it.

**Fix.** Any other database than the default is refused, in the profile and wherever a relation is named, which covers models, sources and snapshots.
The same mistake was in three more places. An unknown key of a profile, such as `host`, is refused, and so is a `job_options` that the adapter would overrule. Seeds and snapshots now honour `partition_by` and `job_options`.
Putting the database into each name was rejected, since every table of a project that sets it would move.

**Cost.** A project that comes from a warehouse must delete those keys.

**Test.** `test_a_setting_that_would_be_ignored_is_refused`.
