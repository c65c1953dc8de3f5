# B669: one throttled request to Glue failed a job

**Found by** an independent review by a model, at 8c22211a.

**How it showed.** Glue throttles with status 400 and names the error only in the header `x-amzn-ErrorType`, as apache/iceberg 17824 and 17710 report. One such answer gave exit code 2, even to the repeat of a committed id.

**Cause.** The error's name was sought only in the body.

**Fix.** The header counts first, without the URL that may follow a colon. `ExpiredTokenException` is waited out, as S3's `ExpiredToken` is. Glue itself was not tried.

**Test.** The case `one_throttling_answer_of_glue_fails_no_job`.

**Cost.** A token that is never renewed fails a job at its stall timeout, and not at once.
