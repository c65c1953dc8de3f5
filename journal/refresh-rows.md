# The rows of a refresh

[A refresh](refresh.md) runs a tally, a strike and a join through the dirty set. This entry is about what their scans and tasks do. The aim was the least new machinery:
each stage keeps the ordinary exchange, recovery and ledger, and only its two ends differ (`rows/refresh/`).

## Choices

| Question | Chosen | The design had | Why |
|---|---|---|---|
| May a tally be cut along its splits? | Yes. A task adds up only the sides that it owns. | A rule in the planner and the ledger against it | Rows of a class add up in the index anyway. Such a cut only makes more classes dirty, and the scheduler makes it only when a partition does not fit. |
| How does the leader find a vector? | A file is one split, whose scan makes the whole vector and reports its size. Offsets follow from the covers (`ledger/vectors.rs`). | A question to the segment's holder | A segment in object storage has no holder, and the next step stays a pure function of the catalog. The price is that one huge result file is struck by one thread. |
| What is the dirty set? | A blocked Bloom filter of 4 bytes a class | An exact set | Any superset is right if the strike and the join use the same one. A filter is built from files in any order, with repeats, and with no sort. It admits under 2 in 10,000 others, beside 42 that are dirty. |
| Has a null key a class? | Yes, on both sides | Not on the big side | One rule then serves groups and lone rows. It costs only a full outer join whose small table changes a row with a null key: the big rows with that key are joined again. |
| A key that the result lacks | One hidden column with its class | Hidden copies of the key columns | One type, which no table format converts. |
| The small side of a night's join | It keeps the dirty classes, and those of the new files | Runs of all of it, and a Bloom filter for each task | It ships 7% of its rows, and no task waits for a filter. |

The small side must pass *either* filter, and not one filter of both sets. A big row that is a false positive of the dirty set is struck, so it needs its partners too.

A scan of a tally adds up repeated classes in 2,048 direct-mapped slots. A table that grew with memory would ship other rows on another worker, and two scans of a split must agree.

## What a scan costs

Nanoseconds of CPU for a row of [the month](the-month.md) at 1.28 GB: one thread, the best of three, with sets sized as at the standard size. The machine was very busy, and the same
code varied by a third, so the first row is there to compare with. 0.6% of the old rows are hits.

| | First version | Quick class hash, batched probe | The same, vectorized | That, but decoding every row |
|---|--:|--:|--:|--:|
| An ordinary scan of the big table | 265 | 188 | 221 | 265 |
| Through the dirty set | 147 (0.55) | 90 (0.48) | 111 (0.50) | 168 (0.63) |
| Strike | 60 (0.23) | 28 (0.15) | 31 (0.14) | |
| The small table through both sets | 256 | 147 | 162 | 276 |

The last two columns also have the columnar runs. A tally takes 213 to 311 ns for a row of the small table, 38 to 57 for one of the index, and 32 to 52 for each in its task. A row is 11.5 bytes on a link, and 9.9 in the index.

- **Decoding only hits** (`rows/input/hits.rs`) saves about a fifth, which is less than I expected. Every page has a hit, so zstd is about half of what is left, and reading and checksums an eighth. Those two are the floor.
  A column at first stopped at its last hit. One flipped bit in a page's count of values then gave 171 wrong rows, where a full scan refuses the file. So the remaining headers are read too, in a row group that had a hit.
- **The probe** first took 19 ns, and 83% of that was one load. zstd evicts the filter from the cache between batches. A loop that only loads the blocks, before any is tested, brought it to 5 ns. Vector instructions added nothing that I could tell from noise.
- **Classes** first used xxh3, as digests do, at 9 ns. A collision of classes costs only work, so they now use the cheaper hash of the row checksums: 4 ns.

## Not done

- Nested columns are decoded for every row of a row group up to its last hit, since their pages do not say how many rows they have.
