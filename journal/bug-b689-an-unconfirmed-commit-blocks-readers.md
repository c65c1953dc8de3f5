# B689: an unconfirmed replacement makes its table unreadable over S3

**This bug is open.** It was found by an independent review by a model.

**How it shows.** Four of six workers die, and a `--replace` exits with 3. `cat` gives the old version, but the endpoint answers 503, and a read under a lease fails.

**The cause.** The old version has left the catalog, so it cannot be leased, and the answer waits for the new one's witnesses.

**The test** is `a_table_is_served_as_it_was_while_its_replacement_lacks_witnesses` in `cases_readers.py`, which is expected to fail.
