# B682: a served `CHAR` was plain text

**Who found it.** An independent review by a model, on the binary of 8c22211a.

**How it showed.** Spark found 0 rows for `code = 'a'` in a served table, and 1 in its input, its export and by the direct read.

**Cause.** The served log's schema had no metadata. Only the direct read added the marker.

**Fix.** Both now take one schema. A file with unpadded values is refused, since only Spark would pad them. [Checking files as they are served](checking-served-files.md) has the design and its cost.

**Test.** The trial `port: values`.
