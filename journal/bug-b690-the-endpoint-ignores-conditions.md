# B690: the S3 endpoint ignores three conditions, and a range in `HeadObject`

**This bug is open.** It was found by an independent review by a model.

**How it shows.** `If-None-Match`, `If-Modified-Since` and `If-Unmodified-Since` all get status 200, and so does `HeadObject` with a range.

**The cause.** Only `If-Match` is looked at.

**The test** is `the_endpoint_honours_the_conditions_and_ranges_of_s3` in `cases_readers.py`, which is expected to fail.
