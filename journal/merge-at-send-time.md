# Blocks are made when they are asked for

## The problem

The starting design encodes a block for each partition whenever a sender's buffer fills. The size of
such a block is about the buffer squared over the decoded size of the join. Estimates, made before
anything was built:

| Size | Rows in a block made at scan time | Rows in a block merged at send time |
|---|---|---|
| standard: 20 workers, 64 MiB | about 50 | about 3,000 |
| `tight`: 640 MB a worker, 32 MiB | about 6 | about 2,000 |
| 400 machines, 500 MB each, 128 MiB | about 8 | about 500 |

At 100 rows, Arrow with zstd is 1.6 to 2.6 times the size of Parquet. The bytes on the wire are the
whole job, so that alone would have missed every bar.

## Options

1. **Encode once, with models shared by the whole job**: dictionaries and ranges fixed in the plan.
   Block size would not matter. But it needs a sampling phase, and it does badly on any column that
   the sample did not foresee, such as long text.
2. **Two passes of partitioning**: coarse buckets at scan time, cut finely just before they are
   needed. Large pieces at any scale, but a request for an odd set of splits must decode a whole
   bucket. Such requests are the rule during the scan and after every move.
3. **Sorted runs of compact rows, merged on request.** A scan sorts rows by partition and stores them
   row by row, without a general compressor. Any span of partitions is then one contiguous range of
   each run. A pull reads those ranges from all runs and encodes them as one block.

## Why 3

A block's size then depends on the sender's share and not on its memory. A pull can name any splits
and any partitions at no extra cost, which late binding needs. The price is a second pass over each
row in the sender, and scratch that is larger than the Parquet input.

The measured sizes and costs are in [block-encoding.md](block-encoding.md).
