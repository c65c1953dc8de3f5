# Whole partitions, or a streamed big side

## The problem

A claim takes whole partitions, so it cannot finish before the scan does. Until then the big side
waits in runs, and most of it goes to scratch. The classic way out is to keep the small side resident
and stream the big side past it. Does that pay?

## What was built

Commit `79b78bb` has the other side, and the next commit removes it. It does inner joins only.

- Each receiver has a fixed range of partitions. The ranges are cut evenly from the first scans.
- It pulls the small side of its range once, and keeps those blocks.
- It claims the big side a batch of splits at a time. Each batch is one segment. The ledger needed
  no change.
- Scans run at most four batches ahead, and a batch's runs are dropped once all have fetched it.
- To be fair to it, every batch comes from all senders alike, and there are only 8 partitions a
  worker. Its blocks then compress as well as ours: both sides shuffled 117 to 126 MB.

## Figures

8 workers, 16 Mbit/s, 24 MB a worker (191 MB in all), 128 MiB, one thread, `calm`. Popular keys were
not left at home, on either side. Medians of three alternating runs, and the worst peak of memory.
Every result was checked. The machine was very busy, with a load of 44 to 112 on 32 cores, so trust
the bytes most.

| Keys | Way | Seconds | Link MB | Result MB | Scratch MB | Peak MiB | CPU s |
|---|---|---|---|---|---|---|---|
| uniform | **whole partitions** | **19.5** | **286** | **149** | 130 | **50** | 28.3 |
| uniform | streamed, 4 batches | 24.2 | 319 | 183 | 129 | 84 | 20.5 |
| uniform | streamed, 16 batches | 28.5 | 391 | 246 | 23 | 63 | 29.7 |
| Zipf | **whole partitions** | **20.3** | **296** | **159** | 131 | **50** | 29.4 |
| Zipf | streamed, 4 batches | 24.6 | 309 | 177 | 130 | 82 | 19.8 |
| Zipf | streamed, 16 batches | 26.2 | 345 | 206 | 18 | 64 | 26.8 |

```sh
LAZYJOIN_NO_HOMES=1 LAZYJOIN_STREAM=16,4 testbed night calm --keys uniform \
    --workers 8 --rate 16Mbit --input-per-worker 24MB --memory 128MiB --threads 1
```

## Why whole partitions won

A key's scans are spread over the batches. Each segment that has one of them stores the parcel
again, and has fewer neighbours to compress against. With 16 batches the result grew by 65% on
uniform keys and by 30% on Zipf. The result is also copied, so it costs link time: the join took 46%
and 29% longer. Every later reader pays too.

Streaming did save 82 to 86% of the scratch, but only when the batches were small enough to stay in
memory. Those are the batches that spoil the result. Four large ones saved nothing.

## At full scale

This part is arithmetic. A worker has 150 GB of scans and 10 GB of parcels.

- Resident as a hash table, the parcels are 40 to 60 GB a worker. Resident as blocks, as here, they
  are under 10 GB, but are decoded again for every batch.
- Four batches of 2 GB need some 9 GB more for runs. That is about 20 GB a worker with blocks, and
  50 to 70 GB with a table. Whole partitions need no particular amount.
- Batches of 2 GB make 75 batches, so the result would be larger still than with 16. Resident blocks
  would be decoded 75 times, which is five times the bytes of the scans.
- A range can only move together with its small side, which takes 80 s of a link. And since scans
  are paced, every worker waits for the slowest. No slow night was run: it had lost on a calm one.

## What we kept, and a surprise

A tiny table is broadcast, and popular keys are joined where they lie. Both cut the big side by
splits, but only where the repeated rows are few. A worker that is short of scratch scans again for
each window of partitions, which costs CPU and not link time.

With 4 batches, streaming used 30% less CPU than whole partitions. It had 32 or so large claims in
place of hundreds of small ones. We did not profile it, but it suggests a fixed cost for each claim
that shows at this size.
