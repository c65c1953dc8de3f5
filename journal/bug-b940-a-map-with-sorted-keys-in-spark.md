# B940: Spark's direct read failed on a map with sorted keys

**Found by** an independent review by a model. A table that pyarrow had written with `keys_sorted` gave "Casting from Map(…, sorted) to Map(…, unsorted) not supported".

**Cause.** Batches are cast to one layout for each of Spark's types, and Arrow has no such cast.

**Fix.** The layout keeps each map's flag, at any depth. Spark ignores it. It costs nothing.

**Test.** `test_a_map_may_have_sorted_keys` in `spark/tests/test_reads.py`.
