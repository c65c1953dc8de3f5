# The first full run of the fixes of 8c22211a

It ran c1d61771, beside several builds and testers, at a load of 130 to 330 on 32 cores. Five of 2,618 tests failed. None of them was changed.

| Test | Cause |
|---|---|
| `a_rewrite_removes_exactly_its_marked_rows…`, four seeds | The system's: [B755](bug-b755-an-edit-changes-the-rule-for-copies.md)'s first fix gave a job a weaker rule than the manual's default. Mended. |
| `a_column_of_untyped_nulls_meets_any_type` | The system's: a regression of the choice that assigns, B855. Mended. |
| The audit of dying workers, P37 | The system's, and older: [B890](bug-b890-a-cancel-of-no-job-is-in-doubt.md). Open. |
| The audit of races into Delta, P21 | `job` said `unknown` after its look in the table had taken the whole 10 s, with no fault. In the same seconds the audit's own reading of that table took 9.6 s, and the next look 9.6 s. So the stand-in for S3, one thread of Python, was starved. That is inferred from the record. |
| `a_delta_commit_that_is_larger_than_the_memory…` | Its attach passed the 180 s after which a test counts as hung. It sends 10,000 requests to that same kind of thread, which needs a core to itself. That too is inferred. |

Two more failures were seen once in other runs at such loads, and their logs were not kept, so they are not explained:

- dbt's `test_simple_seed`, on bad6e1b7, got no columns for a table that it had just made. That would be a false `no_such_table`. Seven more runs passed.
  Later, four clients made 1,198 tables and asked for each one's columns at once, through 122 pauses of workers and coordinators, and none was missing.
  We had suspected the reads that hide unconfirmed commits, and found no way by reading for them to hide a reported one.
- The trial `appends` failed while its binaries were being linked anew. Four more runs passed.
