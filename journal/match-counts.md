# Counting matched and unmatched rows

After a nightly join, the first question is how many scans had no parcel. In 0.1 the only way to learn that was to run an anti join
over the same 60 TB. The summary now has the counts, and the rule is that a number which is shown is exact.

The options below were compared by reasoning. Only the chosen one was built.

## Where the counts are kept

Traffic figures are reported by workers and added up in the leader's memory. That would not do here: a speculative task would be counted
twice, and a new leader would start from zero. So each segment carries the number of its input rows that matched, and the count enters the
ledger with the segment. The ledger already guarantees that accepted segments do not overlap, and that exactly one of them *owns* each input row.

Only matched rows are counted. The unmatched ones are the rest of what the scans found, so rows that never reach a join need no
bookkeeping on the way: neither those that a Bloom filter drops at the sender, nor those with a null key. The scans' totals gained one
field, to tell rows dropped for a null key from rows that failed the predicate.

The joiner already groups rows by key and marks the groups that matched, so counting is one loop over the groups and no extra decoding.
Semi and anti joins keep no right rows, and so now keep a count of 8 bytes for each distinct right key.

## When a count is absent

A hot partition is cut by the big table's splits, and each piece gets all of the small table's rows for it. The piece that owns those
rows sees only its own part of the big table, so it cannot know that a row is unmatched.

| Option | Why not, or why |
|---|---|
| The owner pulls the keys of every big split, as it does in a full join | It would send all the hot keys of the big table to one worker, in every inner join, for the sake of a statistic. Local hot partitions exist to keep those rows off the network. |
| Each piece reports a bitmap of the small rows that matched | Rows have no agreed order across pieces, and the Raft log would grow with the small table. |
| Report the owner's count as an estimate | Someone would alert on it. |
| **Report nothing for that side** | Chosen. The count is still given if every row of such a piece matched, since a match is final. |

The same holds inside one task. If the build side does not fit in memory, a probe row meets it in several portions, and counting it once
would need a bit for each probe row or another pass. That side is then absent too, unless the join makes the second pass anyway.

The cost is that the small table's count will usually be absent in an inner or left join with hot keys. The big table's count does not depend on those cuts.

## Evidence

The property test of the joiner compares the counts with a nested loop under random covers, Bloom filters and tiny memory budgets.
Tests of the binary compare them with DuckDB for all six join types, with a hot key cut across workers, and after the leader and a worker are killed.

## When a side is not counted

As of release 0.2.

crashed or was repeated. A side is always counted if the join can emit its rows without a partner: the left of `left`, `semi` and `anti`, the right
of `right`, and both of `full`. Any other side is `null`, and left out of the text, if counting it would have taken extra work.
That happens to the small table when its rows were sent to several workers, because it is broadcast, the big table has hot keys or the result has that table's partitions,
to a big table with a predicate whose unmatched rows were skipped, and to a side of a partition that was too large for a worker's memory. Use `--how full` if you need both counts every time.
