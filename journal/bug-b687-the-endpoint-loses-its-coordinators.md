# B687: an S3 endpoint does not follow `replace-coordinator`

It was found by an independent review by a model.

**How it shows.** Once all first coordinators have been replaced, jobs commit and every endpoint answers 503.

**The cause.** The endpoint makes its own client from the flag. A client learns the members only from answers that an endpoint never asks for.

**The fix.** The endpoint's client asks its worker for the list at each request (`Client::following`). The worker has it from its session, and keeps it through a restart.
To put the members in the answer to a lease would not have helped an endpoint that is idle during the replacements. It costs nothing.

**The test** is `the_endpoint_follows_the_replacement_of_every_coordinator` in `cases_readers.py`.
