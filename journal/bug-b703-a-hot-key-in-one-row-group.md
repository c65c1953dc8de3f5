# B703: short scratch fails a hot key in one row group

**This bug is open.** It was found by an independent review by a model.

**How it shows.** One row group has more bytes of one key than a worker has scratch. The join exits with 1 at its stall timeout, where short scratch should cost only passes.

The review also showed it with very dense files, which [the fix of B696](bug-b696-computed-columns-had-no-size.md) has mended.

**The cause.** A pass cannot be less than one partition of one split, and the plan fixes the splits.

**The test** is `short_scratch_costs_a_hot_key_in_one_row_group_only_passes` in `cases_limits.py`, which is expected to fail.
