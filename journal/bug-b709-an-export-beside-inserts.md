# B709: an `export` failed beside a trickle of inserts

**Found by** an independent review by a model.

**How it showed.** An export of 9 s exited with 1 while another client inserted a row every 3 s. It said that the table was dropped or replaced.

**Cause.** It started over at each commit, and gave up after eight.

**Fix.** It keeps the files that the new version has too, by size and checksum, and leases that version. A reader's key cannot lease, and has only the first. It gives up after eight versions in a row that leave it no less to fetch.

**Test.** The case `an_export_ends_beside_inserts`. No test has a reader's key beside inserts.

**Cost.** An export that meets a commit logs a lease, and the version stays for up to 30 s after its end. Locally it takes 9 s beside the inserts, as it does alone.
