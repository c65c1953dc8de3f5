# B709: an `export` fails beside a trickle of inserts

**This bug is open.** It was found by an independent review by a model.

**How it shows.** An export of 9 s exits with 1 while another client inserts a row every 3 s. It says that the table was dropped or replaced.

**The cause.** It starts over at each commit, and gives up after eight. It takes no lease, and does not reuse the files that an append keeps.

**The test** is `an_export_ends_beside_inserts` in `cases_readers.py`, which is expected to fail.
