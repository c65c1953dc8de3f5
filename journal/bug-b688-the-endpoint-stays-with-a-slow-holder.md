# B688: an S3 endpoint stays with a very slow holder

**This bug is open.** It was found by an independent review by a model.

**How it shows.** After a restart, a worker with a slow disk cannot serve 8 bytes of a large attached file within a reader's timeout, though another holder is sound. An endpoint also keeps going back to a holder that sends 15 kB/s. The test covers the first form.

**The cause.** A holder with no checksums of a file's chunks first reads it whole, and that counts as progress. A holder is marked slow only once a chunk has arrived.

**The test** is `the_endpoint_turns_to_another_holder_if_its_own_slow_disk_is_cold` in `cases_readers.py`, which is expected to fail.
