# B679: `query` repeated or reordered categories

**Who found it.** An independent review by a model, on the binary of 8c22211a.

**How it showed.** With over 65,536 rows, three categories became five groups in pyarrow, pandas gave a wrong `min()` of an ordered one, and 126 categories failed the query.

**Cause.** The batches are joined to be put in order. Each has its own copy of the categories, and Arrow joins dictionaries end to end, or merges the values that are in use.

**Fix.** Each leaf's batches first get one shared dictionary, with each value once where it first appears. To decode the values and encode them again would do too, but takes the memory of all the text.

**Test.** `categories_keep_their_order_and_are_listed_once_at_any_depth`.
