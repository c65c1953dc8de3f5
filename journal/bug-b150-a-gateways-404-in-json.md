# B150: a gateway's 404 in JSON still made a repeat call its commit lost

**Found by** a model that tested [the fix of B138](bug-b138-a-gateways-404.md). The answer had an `error` with a code, a message and a status. The repeat exited with 2 and advised another id, which doubled the rows.

**Cause.** Any `error` object was taken for the catalog's.

**Fix.** It must have the protocol's `type`, a string. The protocol does not fix its values, so we demand none. A gateway that copies that shape would still be believed.

**Test.** `a_gateways_404_is_not_taken_for_a_missing_table` in `cli/tests/binary/table_logs.rs` now has both answers.
