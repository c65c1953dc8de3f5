# B138: a gateway's 404 made a repeat call its commit lost

**Found by** a model that tested the clients. A gateway answered one request for a catalog's table with a plain 404. The repeat of a committed append exited with 2 and advised another id, which doubled the rows. A 503 in its place did no harm.

**Cause.** Any 404 was taken for "no such table".

**Fix.** It counts only with the `error` object that the protocol prescribes. Any other is an outage, and the request is made again.

**Cost.** A catalog that omits that object, or a wrong `prefix` behind a gateway, fails a job only at its stall timeout.

**Test.** `a_gateways_404_is_not_taken_for_a_missing_table` in `cli/tests/binary/table_logs.rs`.
