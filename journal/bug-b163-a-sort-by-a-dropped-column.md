# B163: the sort for signed zeros named a dropped column

It has the finder, the cause and the cure of [B161](bug-b161-a-sort-for-signed-zeros.md). A checkpoint still claims an order by a column that was dropped. The added sort repeated that order, and the write failed in 5 of 5 runs.
