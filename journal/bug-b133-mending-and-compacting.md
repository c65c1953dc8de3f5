# B133: a refresh that mended one file and compacted others lost rows

**Found by** a model that recorded clients' requests under faults. Two workers that shared a file of a refreshed table died, and a quarter of the small table's keys changed.
The refresh exited with 0 and had 82,500 of 120,000 rows, and later ones said `unchanged`. The loss alone, or the change alone, did no harm.

**Cause.** The stage that lists the keys of the files to be joined again began beside the tally, when only the lost file's group was among them. The tally then chose more groups to compact.
A stage is known by its purpose, so the list counted as done. The small table was sieved by it, and the compacted groups' rows met no partners. No sum covers rows that were never made.

**Fix.** That stage waits for the tally. Before a commit, each file that was joined whole against a sieved table must be among those whose keys were listed, or the refresh starts over in full.
The number in the record is raised, so every table's next refresh is full, which mends one that is short.

To compact nothing on a night that mends would also do, but would leave the order of the stages to luck.

**Cost.** On a night that mends a file, one stage starts later. Other nights run as before, since only the tally gave them such files.

**Test.** `a_refresh_that_mends_one_file_and_compacts_others_keeps_all_rows` in `cli/tests/binary/refresh_copies.rs`.
