# B686: the S3 endpoint serves requests that were signed long ago

**This bug is open.** It was found by an independent review by a model.

**How it shows.** A request with a signature of version 2 from 30 days ago gets status 200, and so does a presigned URL that is valid for 300 days. S3 allows 15 minutes and seven days.

**The cause.** The library checks no time for version 2, and the endpoint adds no check of its own.

**The test** is `the_endpoint_refuses_what_was_signed_a_month_ago` in `cases_readers.py`, which is expected to fail.
