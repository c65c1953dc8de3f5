# W11: after `recover`, the id of an `unchanged` refresh ran again

**Found by** a model that listed the promises. Another saw it bring back the name of a dropped table.

**Cause.** A recovery learns of a job from its manifest, or from the record that its version was dropped. Such a refresh makes no version, so it left neither.

**Fix.** If a user chose its id, the catalog notes the job as it notes a dropped version, and workers record the id as spent before the client is told. After a recovery a repeat exits with 2.
An old log that is replayed gains these records too, which changes nothing else.

**Cost.** Such a refresh waits for one more exchange with the workers, and takes one of the 20,000 records that each keeps, as a refresh that writes does.

**Not covered.** Another cluster still finds no trace of the id in a Delta or Iceberg table.

**Test.** `the_id_of_an_unchanged_refresh_does_not_run_again_after_a_recovery`, in `records_of_drops.rs`.
