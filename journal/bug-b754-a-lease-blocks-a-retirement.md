# B754: a leased version of an attached table blocks `retire`

**Found by** a model that tested the release binary.

**How it showed.** A reader over S3 opened an attached table. One of its files expired, and the table was attached again. `retire` then exited with 1, since the deleted file "of a table that a join is reading" had no other holder. No join was running. With no reader it exits with 0.

**Cause,** by reading. `files_of` in `leader/src/workers/departures.rs` takes every version, leased ones included, and `explain_stranding` takes any that has no name for a join's.

**Fix.** A file of a replaced version holds up no retirement if it has no managed copies, and the attach that made the present version has looked for it in vain. No reader can have it then, whoever stays. Any other leased file still counts, since the lease promises it, and the message now names the lease.

**Test.** `a_lease_on_a_file_that_has_expired_does_not_hold_up_a_retirement`.

**Cost.** None in speed or format.
