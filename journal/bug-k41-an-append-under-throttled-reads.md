# K41: an append failed before it began, under throttled reads

[An audit by a model](audits.md) saw it once, in seed 9205, at 40 reads a second. Ranged reads took the rate, and the reads of the table's log gave up after six retries.
`persist_while_others_pass` was the fix, and only the unit test `a_long_log_is_read_under_a_rate_limit_but_an_outage_shows_soon` had shown it.

`an_append_opens_its_table_while_other_reads_use_up_the_rate`, in `throttling.rs`, now runs an append beside another join, with 4 reads a second for each prefix.
In one run the store refused 64 requests, 19 of them for the log, and both joins committed.

The fault did not show. That test's log is short, and it was not run without the fix, so it does not prove that the fix is what helped.
