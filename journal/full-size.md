# What broke at full size

64 TB in 125,000 files on 1,000 workers of eight threads is 176,000 splits, 720,000 partitions and 76,000 segments.
[Stand-ins](stand-ins.md) found some of what follows, and arithmetic the rest. The machine was very busy throughout (load 70 to 150
on 32 cores), so the figures are CPU time unless they say otherwise.

## A new leader threw away every run

The first failover under 1,000 stand-ins halved the window. The new leader waited 1.5 s for workers, and by then only some had come.
It added up their scratch, found too little, and a new window drops all runs. Two things changed:

- The wait goes on while most workers are missing or they keep coming, for up to 8 ms more for each.
- Scratch is reckoned over the whole roster. I first left out the workers that were down. The next run, in which the coordinators' disk
  filled and leaders came and went, cut the window to 1.5%. If the roster is too hopeful, a full scratch still narrows the window.

## Each new leader was deposed by its workers

With the processors short, leaders lasted three seconds each, for minutes. A thousand handshakes and holdings arrive at once, and
Raft's heartbeats were tasks on the same two threads. The followers gave up, and the workers turned to the next leader.
The quorum and the leader now have a thread each, and the leader handles at most 128 calls between sending orders.
An earlier run had passed the same two failovers, in 3.9 and 4.8 s, so a quiet machine would have hidden this.

## Every worker hears of every split

That is 176 million entries through one link, and a new leader sent them up to twice. At about 9 bytes each, once is 13 s at 1 Gbit/s.

| Option | Why not, or why |
|---|---|
| Send a new leader's workers only what differs, by digests of stretches | During the scan nearly every stretch differs. Not built. |
| Ranges of splits with one source | Only homes put a worker's splits together. Not built. |
| Splits of many files | It would change what a scan is. Not built. |
| Pack the list once: columns, a byte for the size, zstd | Kept. |

A new leader now sends one list after its workers have gathered, and those that come later share one. It does not send the popular keys to a
worker that has the job open. Small lists during the scan still pack badly, and are most of what the leader sends.

## Passes over everything

| What | Was done | Now |
|---|---|---|
| The copies that a worker should have | one pass over all files for each session | one pass for all that came within a tick |
| Whether a receiver is cut off | one pass over all splits for each receiver that reports a failure | one pass for all |
| Whether the manifest can be made | every 50 ms, even if a pass takes longer | spaced by the number of segments |
| Whether a stored file is short of copies | one pass over all tables, twice a second | only when a worker or a table has changed |
| A new claim's mark of progress | held against every earlier claim | against its neighbours |
| The size of a home | summed split by split for each hot partition | summed by stretches of 32 |
| A worker's claims | looked up one by one among 40,000 | kept together |
| The review | at every tick | at most 400 times in the time left, if the join has many splits |

The first four came from reading, and were not timed by themselves. The others led the profile, one after another.
The leader of a calm projection on 1,000 workers took 250 s before claims were kept together, and 167 s after.
On 400 it took about 0.2 s for each second of the job before reviews were spaced, and under 0.05 s after.

## A real worker

| What it holds, with `--memory 8GiB` | 400 workers | 1,000 workers | Bound |
|---|--:|--:|---|
| The sources of all splits, at 56 bytes | 8 MB | 10 MB | with the next |
| What 47 open claims still need, at up to 20 bytes a split | 130 MB | 165 MB | 480 MiB |
| Runs, of 83 MB | 2,500 | 1,000 | scratch |
| Their indexes, measured at 0.11% | 230 MB | 95 MB | 1.3 GB |
| One pull's list of splits | 1 KB | 0.5 KB | |
| Files open for scratch | 2 | 2 | |

Two things did not fit.

**Open claims.** A worker stopped asking for claims at 200,000 wanted splits, whatever its memory. At full size that allowed four,
and no claim can end before the scan does, so the links would have idled through it. The bound now grows with `--memory`.
On 100 stand-ins with 133,000 files, `--memory 512MiB` still has about the old bound. It took 1.20 times the limit, and 8GiB took 1.05.

**Merging from thousands of runs.** A claim wants 1 to 3 KB of each run, and a merge read a granule of 32 KiB from every run for each MiB
that it made. I measured it on four real runs of 83 MB, named over and over, in a file in memory. That flatters both sides, since the
same bytes are read again. CPU seconds for each GB of input:

| Runs | 32 KiB granules, 1 MiB pieces | 8 KiB granules | 16 MiB pieces | Both |
|--:|--:|--:|--:|--:|
| 900 | 12.2 | 9.1 | 8.6 | 7.1 |
| 2,260 | 22.0 | 11.9 | 8.9 | 7.2 |

Granules are now at most 8 KiB, which triples the index. A piece takes 4 KiB for each run, up to 16 MiB where memory allows.

## Smaller things

- The leader waited 1 s for samples of keys. A worker reads a file to its end before it believes any of it, so with 500 MB files it would
  have planned without popular keys. The wait now grows with the files, to 4 s.
- A join showed 95% until its first review, after its start and after each failover.

## What did not break

Frames: the plan, the holdings, the snapshots and the manifest are all far inside their limits. The manifest goes to three workers, not to all.
Ended jobs and tombstones were already bounded. The ledger's check for overlaps never showed in a profile.
