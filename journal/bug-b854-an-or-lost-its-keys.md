# B854: an `OR` with a JSON field or `abs` lost its keys

A model that tested the binary found it. `ON a.id = b.id OR a.doc ->> 'k' = b.k` joined two tables of 30,000 rows in 0.3 s before the fix of [B657](bug-b657-json-was-not-guarded.md). After it, the join had not ended in 40 s. Those are local figures from a busy machine, and the second is of a development build. It was never released.

**Cause.** An `OR` with any part that can fail tested every pair, and B657 had added JSON fields, `abs` and negation to those parts.

**Fix.** A statement already starts over with its other plan if a key fails. So the first plan now joins by the keys, and only the other one tests every pair. Casts gain from that too.

**Cost.** If a key does fail, the work up to then is lost. An `OR` with a condition that can fail beside its keys still tests every pair, since no earlier branch would guard that, and its failure starts no other plan.

**Tests.** `an_or_keeps_keys_that_can_fail_until_one_does` and `an_or_of_large_tables_guards_its_keys`.
