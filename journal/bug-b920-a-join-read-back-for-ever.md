# B920: a join whose reading back outlasted every leader never ended

**Found by** the simulator, in a script that was meant for the end of an edit.

**How it showed.** With a leader lost every 7 s and disks of 2 MB/s, a join had all its segments and stayed `committing` for the 600 s that the troubles lasted. Its stall timeout was 20 s. It was not shown on real processes.

**Cause.** Each leader has every copy read again, and that reading is progress. Only listings and the ends of edits and refreshes were held to a budget.

**Fix.** A join that lacks nothing but its readings has [a mark](the-high-water-mark.md), and so does a load whose files are uploaded.

**Test.** `an_append_that_gets_no_further_fails_while_its_leaders_keep_changing`, in `simulator/tests/ending.rs`.

**Cost.** Such a join fails after eight leaders and two stall timeouts, though a later leader might have lasted.
