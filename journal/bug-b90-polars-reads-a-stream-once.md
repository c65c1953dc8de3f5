# B90: the manual's Polars frame was empty on its second use

A model that tested the Python package found it. The manual advised `polars.scan_arrow_c_stream(table)`. If that frame was collected twice, or used twice in one query, the second use had no rows and no error.

Polars asks for the stream once and keeps it, and does the same with a table of pyarrow. So the fault was in our advice.

| Option | Verdict |
|---|---|
| Raise an error when a stream is read past its end | It would protect old programs. But pyarrow makes the stream, so it would take our own C interface, and that Polars reads on at all was not checked. Not built. |
| Advise `polars.DataFrame(table).lazy()` | It holds every row in memory. |
| **`Table.to_polars()`, on Polars' interface for sources** | Chosen. Each use starts a new read of the same version. |

The test is `test_a_polars_frame_has_every_row_each_time_that_it_is_used`, in `python/tests/test_reading.py`. A program that keeps the old call keeps the fault, so the changelog names it.
