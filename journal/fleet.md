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
