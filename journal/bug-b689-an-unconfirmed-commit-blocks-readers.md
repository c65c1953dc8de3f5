# B689: an unconfirmed replacement makes its table unreadable over S3

It was found by an independent review by a model.

**How it shows.** Four of six workers die, and a `--replace` exits with 3. `cat` gives the old version, but the endpoint answers 503, and a read under a lease fails.

**The cause.** The old version has left the catalog, so it cannot be leased, and the answer waits for the new one's witnesses.

**The fix.** A request for a lease is answered from the confirmed tables, as `cat`'s is. Meanwhile holders also serve the earlier versions that are still leased, which they had refused.
An endpoint whose version goes between its two questions to the leader now answers 503. It had said that there is no such table, which a listing shows as no rows.

**What remains.** That lease is not logged, so once the replacement is confirmed its reader gets status 400, as `cat` would fail. To keep the version, the log would have to take back
a tombstone that workers may be witnessing at that moment. A version that was leased before its replacement is kept as ever.

**The test** is `a_table_is_served_as_it_was_while_its_replacement_lacks_witnesses` in `cases_readers.py`.
