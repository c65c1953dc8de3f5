# B983: the type that an export states changes the values of other folders

**Found by** a model that tested the release binary.

**How it shows.** Beside an export that is partitioned by an `INTEGER` and a `DECIMAL(9, 2)`, the folder `zip=0150/fee=1.259` is read as 150 and 1.26. It may be a later export's, which states nothing since text is what a reader guesses, or another program's.

**Cause.** Since [B972](bug-b972-an-export-loses-partition-types.md), a stated type is used if every folder's value parses as it. That parsing drops zeros and rounds.

**It is open.** Its expected failure is `a_type_that_one_export_states_changes_no_value_of_another_folder`.
