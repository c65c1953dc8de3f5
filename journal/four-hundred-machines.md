# 400 machines against 20

**Open.** These are the measurements, and the first guess. Nothing has been tried yet.

## The runs

Commit d6c88c6 joined 500 GB and 11.1 billion rows on 400 separate machines, exactly. Each had one core, a link of 64 Mbit/s with an MTU of 9000, 1,250 MB of input and `--memory 256MiB`.
The same share for each worker was run on 20 machines. All three are single runs. The processors differed between machines, 11% of their busy time was stolen, and traffic went through tunnels, so some links that nobody had shaped may really have been slow.

| Workers | Night | Seconds | Over the limit | Link bytes over input | Links full | Moves | CPU s a GB | The scan ended at |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 20 | calm | 198.2 | 0.67 | 1.16 | 91% | 0 | 51 | 21 s |
| 400 | calm | 296.2 | 1.02 | 1.42 | 75% | 3,432 | 78 | 56 s |
| 400 | 20 links slow from 189 s | 311.6 | 1.04 | 1.43 | 72% | 5,965 | 78 | 36 s |

## What they say

- The bound on slow links holds at this size: they cost 5%.
- A calm night took 1.49 times as long as on 20 machines. More bytes account for a factor of 1.23, and emptier links for the rest.
- The loss is early. On 400 machines the links were at most 72% full for the first 105 s, and about 89% full after that. On 20 they reach 98% within 40 s. One link sat at 1% for 45 s.
- The scheduler saw trouble that nobody had made. On the calm night it called up to 95 links slow at once, printed 37 warnings, and named a shared uplink that did not exist. On the other it forecast 27 and 21 more minutes when four or five were left.
- The result was 27,000 files, of 13 MB on average.

## The first guess

Every task needs every sender, so the slowest of 400 scans holds up all tasks. The way to test that cheaply is on one machine and in the simulator, with processors of uneven speed, stolen time and slow first packets.
