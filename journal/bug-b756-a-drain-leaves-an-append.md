# B756: draining holders did not stay for an append to their table

**Found by** a tester, a model, as an operator.

**How it showed.** The last holders of a table got SIGTERM during an append to it. They left long before their drain time, and the append failed.

**Cause.** A drain waited for the versions that jobs pin. An append pins none of its table, since it builds on whichever is the latest.

**Fix.** A drain also waits for the version that an edit would keep (`workers/draining.rs`).

**Test.** The case `the_last_holders_of_a_table_drain_until_an_append_to_it_has_committed`.

**Cost.** Such a worker stops later, within its drain time.
