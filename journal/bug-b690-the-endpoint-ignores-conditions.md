# B690: the S3 endpoint ignores three conditions, and a range in `HeadObject`

It was found by an independent review by a model.

**How it shows.** `If-None-Match`, `If-Modified-Since` and `If-Unmodified-Since` all get status 200, and so does `HeadObject` with a range.

**The cause.** Only `If-Match` is looked at.

**The fix.** Both requests share one check of the four conditions, in HTTP's order (`gateway/conditions.rs`), and one of the range.

**Cost.** An object's time is still that at which the endpoint opened its version, since the catalog has no time of a commit, and an earlier one would let a reader ask for a version
as of a time before it existed. So `If-Unmodified-Since` with another endpoint's time can get 412 for the same bytes. ETags are the same everywhere, and overrule times.

**The tests** are `the_endpoint_honours_the_conditions_and_ranges_of_s3` in `cases_readers.py`, and the one in that file.
