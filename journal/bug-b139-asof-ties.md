# B139: equal left rows of an `ASOF` join got different partners

A model that checked a record of clients' requests found it. On five workers, with right rows that tied in key and time, equal left rows got different ones in 30,000 of 30,000 keys.

A key's left rows can go to several tasks. Each sorted its copy of the right rows by time alone, so their order of arrival decided.

Ties are now broken by the right side's other columns, in memory and in the sort on disk, as for [the latest row](bug-new-a-hot-key-had-several-latest-rows.md). Keeping each key in one task would also be right, but would give up broadcasts.
The cost is a comparison of further columns for rows that tie, which was not timed. Rows that differ only in the sign of a zero still tie.

`asof_chooses_among_tied_rows_whatever_their_order` fails on 18353fb6.
