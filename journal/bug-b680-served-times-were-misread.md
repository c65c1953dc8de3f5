# B680: served INT96s and legacy dates were misread

**Who found it.** An independent review by a model, on the binary of 8c22211a.

**How it showed.** Over S3, Polars read 9999-12-31 as 2262-04-11, all of Delta's readers cut nanoseconds off an INT96, and a date in Spark's legacy calendar was up to ten days off. None gave an error.

**Cause.** Whether a table may be served was decided from its columns alone. An INT96 has no stated unit or range, and only each file's footer names its calendar.

**Fix.** An endpoint checks each file's values before it serves it, and refuses the file with the reason and the remedy. Ordinary values stay readable. [Checking files as they are served](checking-served-files.md) has the design and its cost.

**Test.** The trial `port: values`.
