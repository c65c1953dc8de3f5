# B712: an incremental night can cost more than `--replace`

**This bug is open.** It was found by an independent review by a model.

**How it shows.** The big table has no partitions, and its oldest files expire. The first nights say `incremental`, and move about 1.15 times the bytes of `--replace`.

**The cause.** All but the first tenth of the files share one group, which one lost file drops. The estimate counts nothing for the groups that the night splits off, or for their maps.

**The test** is `an_incremental_night_moves_fewer_bytes_than_a_replacement` in `cases_nights.py`, which is expected to fail.
