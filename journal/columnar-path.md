# The columnar data path

**This is a design. None of it is built.** Figures marked *measured* come from throw-away programs on a very busy machine. All others are arithmetic or estimates.

## The problem

At the `fast` size a join is bound by processors, and takes 3.4 times its links' limit. A row is packed for its run, unpacked, entropy-coded for the wire and decoded again, even when a worker pulls from itself.
A columnar prototype needed 458 ns for a Zipf row where we need 1,594. It used raw pointers, had no memory bound or row checksums, and sent 1.7 times the bytes.
The bars are 0.35 of today's CPU and 0.40 of its time at `fast`, no more bytes on slow links, and 6.5 disk bytes for each input byte.

**The first build should reach about 0.45, and so miss the CPU bar.** [The budget](#the-cpu-budget) says what the rest takes.

## What stays

`Batch`, granules and their checksums, `combine_runs`, the write buffer, the read-ahead cache, the spool, the routing and the join's algorithm stay. They hold the bounds on memory and on disk operations, and none looks inside a cell.
Today's block encoder stays as the dense level. Only the contents of a cell, and of a block on a fast link, are new.

## The format

A *piece* is some rows, stored column by column in *lanes* of fixed-width bit fields. It has no headers. Its widths and bases are in a *frame*, which many pieces share.

```text
piece   = row count, lanes of each column, padding to a byte, text of each column
lanes   = tags                 one for each row: 0 null, 1 regular, 2 text, 3 + n for entry n of the dictionary
          regular values       only for the rows with tag 1
          lengths              only for the rows with tag 2
cell    = partition, [source], length, piece       in runs and spills; the frame is in the run's index
light block = 0, used dictionary entries, (frame, piece)*, checksum
dense block = today's, whose first byte is a row count; an empty block must never be sent
```

Every lane has a base and a width, which is zero for a constant. A lane of over 56 bits is stored as two, so one unaligned load reads any value, in safe Rust.

| Values | Regular form |
|---|---|
| integers, dates, timestamps, booleans | (value - base) / divisor, by `column/scale.rs` |
| floats | their decimal digits if every value comes back bit for bit, and otherwise their bits. So -0 and NaN survive. |
| strings of one length and form, INT96, fixed binaries | a lane for each eight bytes, as in `run/packing.rs`. Strings that do not fit it are text. |
| other strings, and nested leaves, which are already one string for each row | none: they are entries or text |

A scan stages rows in a `Batch`, and then *seals* a run: it takes the exact frame, sorts row numbers by partition with a stable counting sort, and gathers and packs tiles of about 1,024 rows.
An exact frame needs no escape for numbers. An outlier widens one lane of one run. The previous frame is kept if the rows fit it and it wastes under 2%, so wide tables and tiny files share frames.
A cell is cut into several pieces at the granule's size, but not below 64 rows unless those reach 128 KiB. A long row is a piece and a granule by itself, and `oversized.rs` applies as it does today.

*Measured:* bytes over the input's, from the ranges in one row group of each table.

| | Lanes of whole bytes, plain keys | **Lanes of bits** | Of that, text | Today's runs | Dense blocks |
|---|--:|--:|--:|--:|--:|
| nightly, uniform | 1.23 | **0.88** | 0.08 | 1.07 | 0.66 |
| TPC-H | 2.28 | **1.99** | 1.31 | 2.4 | 0.92 |

That count gave each character of a key its own width. One width for eight adds 0.01. Whole bytes would miss the bars on both disk and time. A general compressor is a poor buy: in the prototype, LZ4 saved 14% of the bytes for 33% more CPU.

### Tiny pieces

These follow from `budget.rs` and `scheduler/plan/`, with 40 bytes of Parquet for a row, 130 decoded, and 155 while it is staged and sealed. Full is 64 TB on 400 workers with 8 GiB and eight threads.

| | standard | fast | fleet, 400 | standard at 16MiB | full |
|---|--:|--:|--:|--:|--:|
| Memory of a scan, MiB | 21 | 32 | 34 | 9 | 128 |
| Partitions | 2,760 | 1,024 | 53,000 | 6,100 | 2^20 |
| Tasks | 1,380 | 512 | 25,600 | 1,280 | 87,000 |
| Rows in a scan's run | 50,000 | 32,768 | 125,000 | 22,000 | 530,000 |
| **Rows in a cell** | **18** | **32** | **2.6** | **3.7** | **1.3** |
| Rows of one run in one pull | 36 | 64 | 5 | 17 | 6 |
| Rows of one sender in a partition | 2,300 | 18,000 | 590 | 1,050 | 3,800 |
| Runs over input, at 4.5 bytes a cell | 0.90 | 0.89 | 0.93 | 0.92 | 0.98 |

So cells are small at every size. The prototype's 80 bytes of headers would add 7% to them at `fast`, and 85% in the fleet. A piece of one row is just a packed row, so small cells cost time and hardly any bytes.
*Measured*, in ns a row, for 11 lanes of 203 bits with no text, in safe scalar Rust. Each is the best of five, and a range spans two runs of the program.

| Rows in a cell | 1 | 2 | 4 | 8 | 32 | 128 |
|---|--:|--:|--:|--:|--:|--:|
| Sort, gather and pack a run of 30,000 rows | 90 | 58 | 47 | 35 | 32 | 32 |
| The same, of 120,000 | 89-104 | 77-91 | 63-92 | 40-77 | 55-73 | 52-70 |
| Unpack cells of 32 runs into one batch | 42-47 | 28 | 19-21 | 15 | 12 | 12 |

Packing that batch again took 18, sorting it into 32 parts 6, and its row hashes 5. Packing a key took 5, and checking a decimal double 0.6. The same loop sometimes took 1.7 times as long.

- I expected larger runs to be faster, but their gather misses the cache. So a run has 32 rows for each partition, but at least 32,768, and no more than fit.
- **A sender unpacks cells and packs one large piece**, as [today](merge-at-send-time.md). That is 30 ns, and serves any splits, any filter and either level. Cells are *forwarded* untouched only as a later saving:
  in a light pull with no filter, if it is local or their frames come to under 3% of them.
- **Coarse buckets come last, since no bar needs them.** Below four rows a cell, a cell holds 2^k partitions, in order, with one more lane for the partition, and the sender cuts it. A bucket is no wider than a task, or each pull
  would unpack rows of others. That is 2 partitions in the fleet, 4 at 16MiB and 8 at full size, where it should save 50 to 80 ns. The cache must then count served rows in place of cells. Cutting at the receiver was rejected: it would get pieces of four rows.

## Dictionary codes

A second kind of column would change every consumer of `Batch`, and a list of codes beside the words could go stale. So **a place is the code.** A column's `data` may begin with a copy of a dictionary,
in which each entry follows its hash and its number. A place inside that prefix is coded, and any other is a literal. Code that knows nothing of this stays right, and a column that falls back to plain pages needs no special case.

A dictionary is immutable and has distinct entries. Where two meet, a table maps one's entries to the other's, filled on first use. So a string is hashed once for each dictionary, and a row costs one load.

| Where | Dictionary | Bound; what does not fit is a literal |
|---|---|---|
| reader | that of the column chunk, if it is in memory | 4,096 entries; all prefixes within a quarter of the batch |
| run | the worker's, from `run/dictionaries.rs`, but learnt from a whole staged run | a 256th of the scan's memory, up to 256 KiB |
| merge | that of the most cells | the same |
| light block | the entries that its rows use, so a block decodes by itself | the block |
| join | the worker's, replaced between partitions by one with the newly seen entries | a 32nd of the join's rows |

Entries are sent with every block. So a light block may decode to a 16th of the receiver's workspace, in pieces of at most `BLOCK_BYTES_MAX`, and `RESERVED_BYTES` must allow for two such blocks. The 600 depots are then about 2% of a block at `fast`, and not 9%.
Numbers are never coded. Dictionaries that last for a connection, or for a whole job, would save those 2%, but need state that retries, spills and restarts must all respect.

## What must still hold

- **Row checksums** keep today's function, which already runs by column and depends only on values. A coded row loads the hash of its entry. Each side computes that from the entry's bytes, and never sends it.
  The scan hashes before any translation and the join after the last, so a wrong code shows. Sums of whole columns would be cheaper, but would not notice lanes that slip against each other.
- **Hot keys** are a matter of routing, which does not change. Their pulls are local, and so are light. A hot partition is many pieces, and `Merge::resume` continues between them.
- **A task's Bloom filter** is applied to the unpacked batch, and dropped rows are hashed, as today. **Keys-only blocks** are pieces of the key columns. The keys come first, so a reader of keys stops early, except to find their text.
- **Twins** may get different levels and dictionaries. `reproducible::sort` already lays each batch out afresh, which drops the prefix. A reproducible join must not count prefixes or block sizes when it cuts a partition, and both twins get one effort for the result.
- **Memory.** No share of `budget.rs` changes. The staged rows and the run replace `RunBuilder::encoded`, a merge holds one decoded piece, and frames count as index. A decoder checks rows, widths, tags and lengths before it allocates, and is fuzzed.
  Light blocks are 1.35 times as large as dense ones, and 2.2 times on TPC-H. So a worker must stop pulling while tasks that are complete but unjoined fill the blocks' memory. One process already spills 110 MB for an input of 80 (*measured*), where its runs explain 86.

## Effort

There are two levels. **Dense** is today's encoder, given the same rows in the same order, so a slow link carries today's bytes. **Light** is the piece. Compressing only the text would be a third, for TPC-H between 0.6 and 1.1 Gbit/s a core. No bar needs it.

Light wins once its bytes cross the link sooner than the processors could do the dense work. After the scan, a worker at `fast` receives 1,175 MB with light pulls and copies, or spends about 17 core-seconds with dense ones.
That is 0.55 Gbit/s a core, and TPC-H gives about 0.6. Fast has 1.0, middle 0.33, a tenth of fast 0.1, the fleet 0.064 and standard 0.05.

Throughput cannot decide this: dense pulls that are bound by processors show a low rate, and would stay dense for ever. So the receiver times *trains*, which are the bytes of one encoded batch or one credit of a copy, from the first to the last.

1. A train of at least 256 KiB gives a rate: its bytes over its time, times the mean number of trains that were arriving meanwhile. A peer's rate is the median of its last five, or else the median peer's.
2. A pull is light if that rate, over the receiver's compute threads, has reached 0.65 Gbit/s and not since fallen below 0.5. A local pull is always light.
3. With no rate it is dense, so crowds and the fleet never change. A starved receiver measures too little, which also errs towards dense.
4. The sender may still answer densely, and does below 2 Gbit/s a core if its runs are over 2.5 times their Parquet, as nested or repetitive text can be.

A slow sender, receiver or uplink all show in the train, so the leader takes no part. Socket buffers and token buckets can make a short train look fast, so check the 256 KiB against the kernel's counters at `standard`.
A task's result is light if most of its remote bytes were. What that means is up to [the writer](parquet-writer.md), within 1.08 times today's size.

## The disk

With runs of R and a result of S times the input, workers move 1 + 2R + 5S bytes: the result is written twice, read for its copy, and read back twice before the commit. That last is promised, and stays.

| S = 0.75, or 1.05 for TPC-H | R | As today | Copy sent from memory |
|---|--:|--:|--:|
| today's runs | 1.07 | 6.9 | 6.1 |
| pieces, at 3 to 32 rows a cell | 0.89-0.93 | 6.5-6.6 | **5.8-5.9** |
| TPC-H | 2.0 | 10.3 | 9.2 |

So the format alone just misses 6.5. A segment should take over its task's memory for blocks until it is copied, and give that up on demand. That leaves room for 0.3 of overflow and spilled blocks, where [the cold size](disks.md) had 0.2 to 0.6.
**TPC-H cannot meet the bar**: with no runs at all it needs 5.2, and dense ones would add 1.8.

## Selective scans

[The sieve](sieve.md) says what was built, and how that differs from this design.

## The CPU budget

Nanoseconds for a Zipf row in a cluster with TLS and copies. *Today* is a profile. *Expected* is from the loops above and the prototype's timers, with a margin. *Best* has every step near its floor. The bar is 558.

| Stage | Today | Expected | Best | Step |
|---|--:|--:|--:|---|
| Read, decompress, decode | 132 | 115 | 100 | S1 |
| Hash, route, sort | 69 | 25 | 20 | S1, F2 |
| Row and byte checksums | 57 | 25 | 20 | S1 |
| Pack | 91 | 50 | 45 | F2 |
| Spill and read again | 89 | 50 | 40 | F2 |
| Merge | 102 | 25 | 10 | F2, F3 |
| Encode and decode blocks | 255 | 50 | 30 | F1, F3 |
| TLS, sockets | 95 | 75 | 45 | X3 |
| Switches, page faults | 155 | 40 | 20 | X3 |
| Hash join, grouping | 56 | 40 | 30 | X2 |
| Gather, Parquet encoding | 230 | 65 | 40 | X2 |
| The result's zstd | 163 | 85 | 70 | X2 |
| Write, copy, read back, control | 105 | 75 | 60 | X3, X4 |
| **All** | **1,599** | **720, or 0.45** | **530, or 0.33** | |

It is thin in these places:

- **The format is under half of the gain.** The writer and the kernel are as much. The kernel's line is the least founded, since nobody has traced those switches.
- **Uniform keys at `fast` are bound by links again.** With CPU at its bar the scan takes 2.0 s, 1,175 MB take 3.3 s, and reading back 0.3 s. Early tasks win back 0.3 s. That is 5.3 s, against a bar of 5.2. Zipf keys need only 2.5 s of the link.
- **`middle`** is dense, and needs about 2.0 + 7.1 s against a bar near 9. Both cases gain only from fuller links during the scan, which [cost overflow before](disks.md#links-during-the-scan).
- **TPC-H** has a bar of 666 ns, where the prototype took 539. Expect 800, or 0.48. **Few matches** should take about 210 against 220, of which 90 is decompressing pages that all have a hit.
- `standard` is safe: dense blocks add about 250 ns, which makes 0.6 against 0.75. Uniform rows at `fast` have no local hot keys, and should cost a tenth more than Zipf ones, as today.

## The order of work

**Step 0, first and by one person:** these signatures. `Effort` is ignored, and no column has a dictionary, until the steps below.

```rust
// rows/column/dictionary.rs. An entry is [hash: 8][code: 2][bytes]. A null's place, zero, is not an entry's.
impl Dictionary {
    fn of(values: &Values, bytes_max: usize) -> Option<(Arc<Dictionary>, Vec<u64>)>;  // and each value's place
    fn id(&self) -> u64;                                     // unique in the process
    fn find(&self, bytes: &[u8]) -> Option<u64>;
}
impl Values {
    fn begin_with(&mut self, dictionary: &Arc<Dictionary>);  // only when empty; `clear` undoes it
    fn dictionary(&self) -> Option<&Arc<Dictionary>>;
    fn code(&self, place: u64) -> Option<u16>;               // None for a literal, which may equal an entry
}
impl Translation {                                           // keeps the tables of the last few sources
    fn place_in(&mut self, target: &Dictionary, source: &Values, place: u64) -> Option<u64>;
}

// protocol. A message is not stored, so only the digests change.
enum Effort { Dense, Light { block_bytes_max: u32, is_very_fast: bool } }
Pull.effort: Effort
Piece::Train { bytes: u32 }                                  // so many bytes are ready, and follow at once
DataRequest::KeyHashes { job: JobId, splits: Vec<u32> }
// model, each with #[serde(default)]
Plan.sieve: Option<SievePlan>                                // { side, seed, bits }
SplitTotals.{sieve: u64, sieved_rows: u64}, Segment.sieve: u64

// rows. `scan`, `RunBuilder::{push, finish}`, `Run`, `Block` and `Decoder::decode` keep their signatures.
impl Merge { fn with_effort(self, effort: Effort) -> Merge; }
impl Frame { fn of(batch: &Batch, rows: usize, dictionaries: &Dictionaries) -> Frame; }
fn piece::write(frame: &Frame, batch: &Batch, rows: &[u32], out: &mut Vec<u8>);
fn piece::read(frame: &Frame, bytes: &[u8], only: Option<&[u32]>, out: &mut Batch) -> Option<usize>;
trait KeyTest {                                              // Split.test: Option<&dyn KeyTest>
    fn may_hold(&self, first_key: &Bounds) -> bool;
    fn hits(&self, keys: &[Column], rows: usize, out: &mut Vec<u32>);
    fn digest(&self) -> u64;
}
```

Each step lands alone. Its gain is an estimate, in percent of today's CPU on Zipf at `fast`, and the gains overlap a little.

| Step | What | Gain |
|---|---|--:|
| | **Format:** `rows/{piece, run, block, merge.rs}` and `worker/runs` | |
| F1 | Pieces and light blocks, made from today's runs. Local pulls use them at once. | 7, and 13 with X1 |
| F2 | Cells are pieces. Delete `run/{codec,decoder}.rs` and the packing of rows. **The old path ends here.** | 11 |
| F3 | Codes in runs, merges and blocks, then forwarding | 3 |
| F4 | Buckets | 0; 4 at full size |
| | **Scan:** `rows/{input, scan, column}`, and the sieve in `worker/compute/scan.rs`, `scheduler` and `ledger` | |
| S1 | The reader's dictionaries, and hashes by entry. A dictionary-coded key is routed once for each entry. | 4 |
| S2 | `KeyTest`, and decoding only hits. Refresh waits for this. | 0 |
| S3 | The sieve for small sides, and then the sampled decision for larger ones | 1,000 keys: over 90; few matches: 55 |
| S4 | The other shapes, below | |
| | **Exchange:** `worker/{serve.rs, transfer, pulling, spool.rs, compute/join.rs}` and `rows/{join, output}` | |
| X1 | Trains, and the rule as a pure type. No pulls while unjoined tasks fill the memory. | with F1 |
| X2 | The writer's `Vector`, with runs for the key and the small side, and then with codes, which need F3 | 16 |
| X3 | Trace the switches and faults. Reuse buffers, and send a batch with one hand-off. | 9 |
| X4 | The copy from memory | 1; 0.75 of disk |

X2 shares no file with the rest of its part, and deserves its own engineer if there are four. In two hours, F1, F2, S1 to S3, X1 and X2 are realistic, for about 0.6.
Tests to write first: every type through both levels, with cells of one row and of many; equal checksums with and without dictionaries; dense bytes equal to today's encoder on the same rows; twins at different levels; and a planted sieve that lacks one key.

The other shapes were only read, so profile each first:

- **5,000 columns** get batches of about 25 rows, so calls for each column dominate. Give a batch at least 256 rows where memory allows.
- **A semi or anti join to repeated keys** ships every right row. Drop a key that a fixed table of 4,096 short keys has just seen in this split. That depends only on the order of rows, so totals repeat, but the right side's count of matches is lost.
- **One huge row group** is one split. S2's skipping allows parts that are ranges of rows, though a single huge page is then decompressed by each.
- **Tiny files** probably pay for each split's order and report, and not for rows. **One process** waits between scan and join, and on its spool, which X1 mends.

[Bands of groups](result-layout.md) need single rows of the small side. `piece::read` gives those for one pass over the tags and lengths, so a kept slice is stored light, however it came.
But bands visit all ranges of partitions at once, which the read-ahead cache does not expect. Spill each band's runs apart, by adding it to `RunGroup`.
