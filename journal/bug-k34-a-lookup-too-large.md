# K34: a lookup that was too large failed a valid query

A model that [reviewed SQL](queries-review.md) found it. The planner guesses a lookup's size from its table's files. That misses computed text, wide rows under a `LIMIT`, and joins that multiply. The worker measured the real size, and failed the job with exit code 2.

| Option | Verdict |
|---|---|
| A safer guess | No guess is a bound, since a footer does not say how long a dictionary's strings are once decoded. |
| The client submits again | A failed job's id is spent, and the client may be gone. |
| The lookup spills | Every task would read the whole table from disk. |
| **The request carries a second plan, with no lookups** | Chosen, from [the work that was set aside](work-set-aside.md). The leader analyzes both at the submission. |

When a lookup is too large, or [a key fails on a row](bug-b61-a-guard-with-a-subquery.md), one command discards the job's work as a failure would, and gives it a new id and the other plan (`FallBack`). Clients follow a job by its name, so they see only a delay.

The first version kept that plan in `Query`, which is hashed whole for receipts and for abridged requests, so no stored job would have matched its repeat. It is now a field of `JoinRequest`, which both take apart.
It also refused a job of an earlier epoch. Such a job's old id now gets a doubtful tombstone, as when it loses a stage's result.

**The cost.** A request with lookups is about twice as long, and a job that falls back has wasted its first try. There is no other plan under a check, or if it would have over 256 stages. The catalog has new fields and a new command, which earlier releases refuse.

`a_lookup_that_proves_too_large_becomes_a_large_join` fails on 18353fb6.
