# B687: an S3 endpoint does not follow `replace-coordinator`

**This bug is open.** It was found by an independent review by a model.

**How it shows.** Once all first coordinators have been replaced, jobs commit and every endpoint answers 503.

**The cause.** The endpoint makes its own client from the flag. A client learns the members only from answers that an endpoint never asks for.

**The test** is `the_endpoint_follows_the_replacement_of_every_coordinator` in `cases_readers.py`, which is expected to fail.
