# B714: a large dictionary in scratch costs a read call for each value

**This bug is open.** It was found by an independent review by a model.

**How it shows.** Sixty columns of 40,000 values each took 26 million read calls for 57 MB, and ten times the CPU of the same values with no dictionaries.

**The cause.** A spilled dictionary is read whole only up to 256 KiB. Beyond that each value is read by itself, with no cache and no sorting.

**The test** is `a_dictionary_in_scratch_is_not_read_value_by_value` in `cases_limits.py`, which is expected to fail.
