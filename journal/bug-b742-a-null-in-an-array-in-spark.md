# B742: Spark's functions fail on a null in an array that comes from a join

It was found by a model that tested the release binary. It is open.

**How it showed.** Above a join that the plugin ran, `map_from_arrays` and `to_xml` failed with `Value at index is null` if an array of numbers
had a null. Spark alone answered both queries.

**The cause.** `SegmentReader` gives Spark `ArrowColumnVector`s, whose getters throw on a null, where Spark's own vectors return zero.
`ColumnarArray.copy` and `ColumnarArray.get` read a value without testing for null first.
