# B660: the `--memory` that a long `string_agg` named would not do

An independent review by a model found it. For one group with a `string_agg` and a `list`, three errors in turn named 89MiB, 189MiB and 977MiB.

**Cause.** The first value that was too long was refused before the others had been measured.

**Fix.** Once one is too long, the task measures all such values of all its groups, and names the memory for the greatest sum. Only a failing job pays for that.

**Test.** `the_memory_that_a_long_aggregate_asks_for_is_enough`.

**Left.** A longer group in another task can still ask for more, and aggregates with different orders or filters are measured apart.
