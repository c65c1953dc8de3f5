# A worker's memory and scratch

## The problem

Peak resident memory must stay within `--memory` plus 64 MiB. `--memory` may be 16 MiB, on a machine with 32 cores and
1,000 peers. Scans, joins, serving and receiving all want memory at once, and each can wait on another across the network.

## Fixed shares, and no waiting

The usual design is one pool from which everyone reserves, waiting when it is empty. That was rejected without being built.
Received blocks would wait for a join, the join for more blocks, and those for a sender whose memory is full of its own
received blocks. So the shares are fixed at the start (`worker/budget.rs`), and nothing waits for bytes:

- Scans and joins get half. A workspace belongs to a thread, so the pool's size is the bound.
- Merges get up to an eighth, in the same way.
- Transfer buffers get a tenth. When that is used up, a transfer goes on in 16 KiB steps.
- The rest holds received blocks, runs and run indexes. Blocks and runs overflow to scratch. When scratch is used up, the scan
  or claim fails with a typed fault, and the coordinator narrows the window or the claim.

At 16 MiB that is two workspaces of 9 MiB, one merge, and 10 MiB of cache. At 64 MiB and two threads it is two of 21 MiB, two
merges, and 24 MiB. The price is that idle workspaces are not lent to the cache.

## Measured

Two worker processes on loopback with TLS, each scanning 363 MB of Parquet (4.5 million rows, mostly incompressible) and
pulling all of it from the other, in 16 claims. Scratch was on a memory disk. The measured worker also held 1,000 idle inbound
connections. In a second round, 300 of those asked for the whole large table and never read. One run each, from a throwaway
harness on a very busy machine. Peak resident MiB, after the first round / after the second:

| Version | 16 MiB, 32 threads | 64 MiB, 2 threads | 64 MiB, 32 threads |
|---|---|---|---|
| limit | 80 | 128 | 128 |
| 24 MiB of the slack budgeted, glibc's defaults | 55 / 76 | 98 / 121 | 95 / 119 |
| the same with the binary's allocator settings | 54 / **81** | 90 / 113 | 83 / 117 |
| 20 MiB of the slack, and no working ahead when buffers are short | 48 / 71 | 81 / 102 | 85 / 110 |

An idle worker took 7 MiB and two threads. The 1,000 connections added 9.5 MiB.

The wrong guess was that a receiver who never reads costs only its two 16 KiB batches. It cost about 90 KiB; the send queue and
the TLS buffer hold bytes too. It now costs about 75 KiB.

## What is not bounded by the budget

That cost is for each stuck receiver, until it is hung up on after 60 s. By extrapolation, about 400 of them at once, each with
a large pull, would pass the limit at 16 MiB. A cap on concurrent answers would bound it, but then stuck receivers could shut
out the others, or else a slow sender would evict transfers that are making progress. Where there are that many peers, a pull is a
few KB and fits in the kernel's buffer, so the cap was left out. Run indexes also stay in memory; they push runs' bytes out to
scratch, up to the limit in [strained-workers.md](strained-workers.md).

## Scratch

Runs share one file and blocks another. Freed pages are used again, lowest first, so a file never outgrows its quota, and it is
deleted when it is empty. A file for each run would need thousands of descriptors. Punching holes would return space sooner, but
costs a call that can block for every free, and not every file system has it. Neither was measured.
