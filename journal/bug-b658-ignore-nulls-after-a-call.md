# B658: `IGNORE NULLS` was refused after a function's call

An independent review by a model found it. `last_value(nullif(kg, 0) IGNORE NULLS)` exited with 2.

**Cause.** The parser gives the words to the call that they follow.

**Fix.** Such an argument gets brackets before it is parsed.

**Tests.** `ignore_nulls_may_follow_the_call_of_a_function`, and `queries.sql`. It costs nothing.
