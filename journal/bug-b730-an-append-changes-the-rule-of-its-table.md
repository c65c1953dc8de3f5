# B730: an append takes a table out of its second rack

**Found by** a model that tested the release binary.

## How it showed

A table was loaded across two racks. While one was down, a row was appended with `--copies-across machines`. The whole table then had that rule. When the rack returned, its copies were deleted with the old version, and no table was short. Without the other rack, no row could be read. The other way, a plain `DELETE` gives a `two_machines` table the rule `two_racks`. The manual says that the rule stays with the table.

## The cause

By reading: `Submission::redundancy` chooses the rule of an edit from its flag and the roster, and never looks at the table whose files it keeps.

**Fix.** It is [B755](bug-b755-an-edit-changes-the-rule-for-copies.md), which has the fix, its cost and its test.
