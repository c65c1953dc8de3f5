# B707: a row under the limit is refused if its struct is the key

**This bug is open.** It was found by an independent review by a model.

**How it shows.** Rows of 6 MiB are refused at a row limit of 8.5 MiB. The same files are joined on another column.

**The cause.** Each leaf of a nested key is shipped as a hidden key beside the column itself, so it counts twice.

**The test** is `a_long_struct_counts_once_in_its_row_if_it_is_the_key` in `cases_limits.py`, which is expected to fail.
