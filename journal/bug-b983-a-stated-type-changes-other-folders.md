# B983: the type that an export states changes the values of other folders

**Found by** a model that tested the release binary.

**How it shows.** Beside an export that is partitioned by an `INTEGER` and a `DECIMAL(9, 2)`, the folder `zip=0150/fee=1.259` is read as 150 and 1.26. It may be a later export's, which states nothing since text is what a reader guesses, or another program's.

**Cause.** Since [B972](bug-b972-an-export-loses-partition-types.md), a stated type is used if every folder's value parses as it. That parsing drops zeros and rounds.

**Fix.** A stated type is used only if it would write every folder's value the same again. Otherwise the type is guessed, as before.

**Test.** `the_types_that_one_export_states_change_no_value_of_another`.

**Cost.** The export of a table whose folders another program spelled differently keeps guessed types.
