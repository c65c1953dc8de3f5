# K32: a huge page filled `head` and `cat`

**Found by** a model that [read the code for hostile input](hostile-input.md).

**Cause.** The client gave the file to the `parquet` crate, which holds each page whole. It also inflates gzip, Brotli and the old LZ4 to their ends, whatever size a page states.

**Fix.** The client reads each page's header first. At a page of over 16 MiB (less for wide tables, down to 2), or of one of those codecs, it begins the row group again with the decoders of a scan, which stream pages.
Arrow's reader then gets small plain pages, as it does for a Delta checkpoint. A plain limit would have refused files that a join reads, and to stream always would decode every value twice. Neither was built.

**Cost.** Such files are decoded twice, which was not timed. What cannot be streamed, such as a dictionary or one row, is still held, up to the limits of the largest worker.

**Test.** `a_huge_page_is_never_held_whole`, in `cli/tests/binary/reading.rs`. No test has a page that understates its size.
