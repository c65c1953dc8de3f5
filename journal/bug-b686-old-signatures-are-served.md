# B686: the S3 endpoint serves requests that were signed long ago

It was found by an independent review by a model.

**How it shows.** A request with a signature of version 2 from 30 days ago gets status 200, and so does a presigned URL that is valid for 300 days. S3 allows 15 minutes and seven days.

**The cause.** The library checks no time for version 2, and the endpoint adds no check of its own.

**The fix.** `gateway/staleness.rs` holds the signed date of version 2 against the clock, and refuses an `X-Amz-Expires` above seven days. It takes the very header
that the signature covers, since a replay could add a fresh one. A presigned URL of version 2 has no limit in S3 either, and boto3 makes those by default, so it stays.

**Cost.** A reader that signs with version 2 needs a clock within 15 minutes.

**The tests** are `the_endpoint_refuses_what_was_signed_a_month_ago` in `cases_readers.py`, and the one in that file.
