# B754: a leased version of an attached table blocks `retire`

**Found by** a model that tested the release binary.

**How it showed.** A reader over S3 opened an attached table. One of its files expired, and the table was attached again. `retire` then exited with 1, since the deleted file "of a table that a join is reading" had no other holder. No join was running. With no reader it exits with 0.

**Cause,** by reading. `files_of` in `leader/src/workers/departures.rs` takes every version, leased ones included, and `explain_stranding` takes any that has no name for a join's.

It is open.
