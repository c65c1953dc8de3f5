# B1032: pandas rounds an index of large integers beside a null

**Found by** a model that tried to break the fix of [B822](bug-b822-computed-integers-in-pandas.md).

**How it shows.** A frame whose index has 9007199254740993 is loaded, and an outer join puts a null beside it. `to_pandas` gives 9007199254740992.0. Integers in lists and structs are rounded too.

**Cause**, as guessed. pyarrow takes a masked dtype from the `pandas` document only for a column, and not for an index.

**It is open.** Its expected failure is `test_pandas_does_not_round_an_index_beside_a_null` in `python/tests/test_reading.py`.
