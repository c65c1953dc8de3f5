# B821: `to_polars()` failed on a tensor column

It was found by a model that tested the release binary.

**How it showed.** A table with a `fixed_shape_tensor` raised `NotImplementedError`, though Polars reads its files.

**The cause.** The frame's schema came from pyarrow's `Schema.empty_table`, which cannot make a tensor with a permutation. Ray's empty dataset used it too.

**The fix.** Both make empty arrays of each type instead. It costs nothing. `decimal256` still fails, since Polars 2.2.0 takes no such Arrow array.

**The test** is `test_a_polars_frame_may_have_tensors`.
