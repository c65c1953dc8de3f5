# B755: a change in part gives the whole table that job's rule for copies

**Found by** a model that tested the release binary.

**How it showed.** A table was kept across racks. While one rack was down, one row was inserted with `--copies-across machines`. When the rack returned, its copies of the older files were deleted, and with the other rack down the table could not be read. In the other direction, a plain `DELETE` made a table of two machines one of two racks. The manual says that the rule stays with the table.

**Cause,** by reading. `Submission::redundancy` never looks at the version whose files the job keeps, and the new version takes the job's rule.

It is open.
