# First runs on separate machines

Virtual machines whose traffic passes through tunnels on their own cores. Processors differ between them by up to a factor of two.
Links were limited with `tbf` on each machine, and the counters peaked at 100 or 101% of the limit, and at 10% on a slowed link. Single runs, with Zipf keys.

## How to check a result that no machine can hold

| Option | Why not, or why |
|---|---|
| Export it, and use the testbed's checker | 400 workers make about 175 GB. Not tried. |
| Each machine joins its scans with all parcels | At 400 workers that is 12.5 GB of parcels to generate on every machine. Not tried. |
| Sum hashes by key, and multiply the sums | Kept. One small row for each key travels, and only the input files are trusted. Generating 16 GB and digesting it took about 35 s on eight machines. |

The check earned its keep on its second cluster. DuckDB could not read some committed segments, because a column chunk
lacked its dictionary page. The engine's own checksums cannot see that. The writer has since been mended.

## Full speed

Eight workers of eight cores, 1 Gbit/s, 2 GB each, `--memory 256MiB`, at commit 681c53a. Calm took 43.3 s, which is 1.44 times the limit, and was exact.
Peak memory was 267 MiB.

- The tunnels were not the limit. The engine used 1,681 CPU seconds, and everything else on the machines 150.
- The scan was bound by CPU. For its 14 s the inbound links were under a third full.
- Healthy links were taken for slow ones. There were 2,540 moves, and 23.0 GB was scanned for 16.0 GB of input.
- Two workers sent at 100% while they received at 20 to 45%. The others sent at about two thirds.

## Twenty machines

Two cores each, 100 Mbit/s, 500 MB each, `--memory 128MiB`, MTU 9000, at commit b83fed9. Stolen time was about a tenth of the machines' CPU time.

| Night | Time | Over the limit | Over calm | Check |
|---|---|---|---|---|
| `calm` | 53.3 s | 0.71 | | exact |
| `slow-both` | 56.2 s | 0.71 | 1.05 | exact |
| `late` | 60.4 s, by the leader's log | | 1.13 | did not finish |

Links were the limit: 94 to 100% full after the scan, with the engine on a quarter of the cores. Peak memory was 140 MiB.
The two estimates of the same reference differed by 2%.

In `late`, the leader declared the slowed worker down 11 s after its link was slowed. The job committed, but the check had not ended
69 s later, when the machines were given up. The others had taken 15 s.

## The slowed worker that was declared down

The first guess was that its heartbeats were being dropped from a full queue, with TCP backing off. But a worker is down after 10.8 s of silence,
so this one had been silent from the very moment of the change. And its driver, which shares nothing with the engine but the link, never spoke again either.

The fault was in the driver. It lowered the rate of a live `tbf`, and with it the burst, from 125 KB to 18 KB. The queue still held offloaded packets of
up to 64 KB. A packet that is larger than the burst never gets enough tokens, and blocks the link for ever. Four TCP streams on a loopback device, with the same settings, showed it:

| Mbit/s, by the second | 1 | 2 | 3, slowed | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| The same queue | 99 | 99 | 0 | 0 | 0 | 0 | 0 | 0 |
| A new queue | 99 | 99 | 6 | 5 | 19 | 10 | 10 | 10 |

The driver now makes a new queue. The leader had been right: that night was a worker cut off for good, and the join committed without it.
With the mended driver, two `late` nights on eight machines declared nobody down, and both were exact.

## Full speed again

The same size at commit 269437b, on other machines of the same kind. [docs/benchmarks.md](benchmarks-of-release-0-1.md#full-speed) has every run.
Nothing was tuned for this size in between. Placement had changed a good deal: links are judged against what typical links carry, popular keys are joined where
they lie, and copies are bound late. These runs cannot tell those apart, nor from a difference between the machines.

| Zipf, calm | 681c53a, one run | 269437b, three runs |
|---|--:|--:|
| Seconds | 43.3 | 25.6 to 26.6 |
| The scan ends at | 13.9 | 10.1 to 12.0 |
| Inbound links during the scan | under a third | 60 to 75%, after the first 2 s |
| Moves | 2,540 | 0, 94 and 0 |
| GB shuffled | 10.4 | 6.5 |
| CPU seconds | 1,681 | 978 to 1,014 |

After the scan the links are over 90% full, so nearly all the idle link time is in the scan. `perf` ran on two workers for 6 s of it:

| Share of the eight cores | One worker | The other |
|---|--:|--:|
| Scan and join threads, in the engine's code | 29% | 33% |
| The same threads, in the kernel | 18% | 19% |
| Merge threads, in the engine's code | 14% | 14% |
| Idle | 16% | 9% |

On the first worker, the C library took another 11%, mostly copying, and the runtime's threads under 3%.

- **Wrong guesses.** The two threads of the runtime are not the limit. Nor are the disks: the wait for them was 1% at most.
- The scan is bound by CPU, and shares it with merging. No function of ours takes over 6%.
- **Page faults are the one large thing that is not work.** Each worker had taken 2.5 million by the end of that sample, which is 10 GB of fresh pages for a process of 250 MiB.
  The next 11 s, mostly of joining, added under half a million. The likely cause is that a scan's buffers pass the allocator's 1 MiB threshold, and so are mapped
  afresh for each run. The kernel's share also includes reading input and writing scratch, and was not split further.

## What to try next

None of these has been tried.

1. Keep a scan's buffers from one run to the next. Raising the threshold would be simpler, but [costs memory](allocator.md).
2. With Zipf keys and a slow worker, the healthy inbound links fell to 33 and 37% around the end of the scan in two runs of three, with most cores idle.
   Those two took 33.8 and 32.8 s, and the other 30.9. The guess is that claims wait for the slow worker's splits to be scanned again elsewhere.
3. After a `crash`, the last 2 to 4 s had one outbound link full and the inbound links mostly idle. The guess is that one worker holds too many of the copies that must be made again.
4. One calm run of six had 94 moves. And the control run warned of a slow disk on a healthy worker, with no wait for disks to be seen.
5. Run on 100 and 400 machines. They were not to be had, so tiny blocks, connections, start-up and the leader's link are untried there, and so is the driver.
