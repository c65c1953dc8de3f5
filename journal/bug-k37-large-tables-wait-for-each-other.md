# K37: a large table on a slow store holds up other large ones

This is open. **Found by** a model that [reviewed the bound on metadata](bug-new-metadata-kills-every-worker.md#what-is-still-open).

**Cause.** A worker of under 272 MiB has room for one large table's metadata, which the Delta and Iceberg libraries hold for a whole listing.

**Options.** None was built. To let a second in breaks the bound: eight tables took a worker to 146 MiB of its 80. To drop a table that still advances throws its work away, and two slow ones would delay each other more than they do now.
What is needed is a listing that can put its state on scratch and go on later.

**Test.** `nor_does_a_large_one_hold_up_another_large_one`, in `storage/src/turns.rs`, is expected to fail.
