# B742: Spark's functions fail on a null in an array that comes from a join

It was found by a model that tested the release binary.

**How it showed.** Above a join that the plugin ran, `map_from_arrays` and `to_xml` failed with `Value at index is null` if an array of numbers
had a null. Spark alone answered both queries.

**The cause.** `SegmentReader` gives Spark `ArrowColumnVector`s, whose getters throw on a null, where Spark's own vectors return whatever is there.
`ColumnarArray.copy` and `ColumnarArray.get` read a value without testing for null first.

**The fix that was not made.** A vector that gives zero for a null would end the error. But `ColumnarArray.get` would then hand
that zero to `to_xml`, where the rows of Spark's own join give null. An error would become a wrong answer, and the class is final.

**The fix.** A join or a direct read with any nested column gives Spark rows in its own format (`BatchRows`), as a shuffle does. Flat ones stay columnar.

**Spark's own scan has this fault.** For `array(1, NULL, 3)`, `to_xml` wrote 1, 1 and 3 straight from Spark 4.1.4's Parquet scan, and on the streamed side of a
broadcast join. After a sort-merge or shuffled hash join it wrote 1 and 3, as for a literal, and as the plugin now does. So the tests compare with a shuffled join.

**The cost** is one copy of each row that has a nested column, and was not measured.

**The tests** are the two named `test_a_function_may_meet_a_null_in_a_nested_value`. Without the fix, that of the direct read fails too.
