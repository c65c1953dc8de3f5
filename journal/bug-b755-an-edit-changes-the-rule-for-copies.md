# B755: a change in part gives the whole table that job's rule for copies

**Found by** a model that tested the release binary.

**How it showed.** A table was kept across racks. While one rack was down, one row was inserted with `--copies-across machines`. When the rack returned, its copies of the older files were deleted, and with the other rack down the table could not be read. In the other direction, a plain `DELETE` made a table of two machines one of two racks. The manual says that the rule stays with the table.

**Cause,** by reading. `Submission::redundancy` never looks at the version whose files the job keeps, and the new version takes the job's rule.

**Fix.** A version that keeps its table's rows keeps its rule. The job's own rule now only says when it may commit. So an append with `--copies-across machines` still commits while a rack is down, and leaves the table short until repair has reached that rack again.
To refuse the flag on such a table would need no change of the commit, but nothing could then be appended during the outage. Commits in an earlier release's log replay as they did, since they state no expectation.

A first version also gave a job its table's weaker rule by default. The simulator's oracle refused that in 4 of 200 seeds, since the manual promises a job two racks whenever there are two. It was not needed, and is gone.

**Cost.** Nothing is stored anew. A table whose rule an earlier edit has changed stays so until it is made again.

**Test.** The case `an_insert_leaves_a_table_its_rule_for_copies`.
