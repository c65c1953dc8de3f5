# 400 machines against 20

**Open.** Several causes are cured, but a calm night on 400 machines went only from 296 s to 290 s. The target is 258 s.
[What is left](#what-is-left) says where the time went. [A later table](where-the-time-goes.md) measures that, and [explains the false verdicts](full-links.md).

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

## The questions

The first guess was that every task needs every sender, so the slowest of 400 scans holds up all tasks. The projection got uneven processors, stolen time and slow first packets, to test that.
At this size it gave 248 s on even machines, 254 s when the slowest had half the speed of the fastest, 259 s with stolen time too, and 275 s with first packets of a second as well.

The simulator has no packets and no kernel, so three questions went to separate machines:

1. On a few dozen, with input cut until pulls are as small as on 400: what does a sound link report when it is rated slow, and what does each cure gain by itself?
2. On 260, where the rented network makes its tunnels on demand: do the cures hold against real slow first packets?
3. On all 400: how long does a calm night now take, and one that has slow links and loses a tenth of its workers and its leader?

## The causes and their cures

Those marked *large* apply from 32 workers.

| Cause | Cure |
|---|---|
| A receiver compared only its first 32 senders. During the scan those kept offering small pulls, and hid the others' large ones. | It looks for a large pull among all of them first. |
| Eight first packets of a second each filled a receiver's window. | Up to 64 first pulls do not count (*large*). |
| Short pulls spend much of their time on the round trip. | Up to 20 are in flight, and 48 stragglers, as far as pulls have lately ended (*large*). |
| Pulls were 35 KB. | A task is large enough for pulls of 128 KiB, down to 20 tasks a worker (*large*). |
| The first task's Bloom filter went to every sender, even if it dropped nothing. That was 11 MB from each of 260 workers, which the leader mistook for slow links. | The trial ends after 20 pulls. |
| Tasks that waited for one late split used up the allowance for early tasks. | Only their unscanned part counts (*large*). |
| A slow machine went on pulling, and its scans gave way to that. | It gets no task while its scan lags, and others steal its splits more readily near the end (*large*). |
| A heartbeat that waited 3 to 5 ms for a busy core counted as a queue. Links that were really slow showed 50 to 600 ms. | A queue must be worth 12 KB at the link's rate, or 20 ms. |
| The forecast had a slow sender send all of its splits. | It leaves out those that a faster holder can take over. |
| One round of chance named a shared uplink. | That must last, as for slow processors. |

A review found that the rule for lagging scans counted the extra scans that scarce uplinks call for. Every worker's queue is then twice its part of the unscanned splits, so none would get a shuffled task until the scan had ended.
The rule is now off while every holder scans. This was found by reading, and its cost was not measured.

## What each gained

All are single runs with exact results, on machines of one core at 64 Mbit/s. Differences of a few percent are noise.

| 64 workers with 200 MB each | Seconds | Links full | CPU s | Files |
|---|--:|--:|--:|--:|
| before | 40.4 | 80% | 725 | 4,644 |
| no link is ever judged | 40.3 | | 679 | |
| always 24 pulls in flight | 42.5 | | | |
| pulls of 128 KiB | 37.7 | 84% | 557 | 1,858 |
| first packets held for a second | 44.3 | | | |
| the same, and first pulls do not count | 39.3 | | | |

| 260 workers with 500 MB each | Seconds | Links full | Moves |
|---|--:|--:|--:|
| A: before | 131.2 | 67% | 3,528 |
| B: larger pulls, first pulls, early tasks, stealing and the rule for queues | 117.0 | 73% | 845 |
| B and a wider window | 111.8 | 77% | 980 |
| B, the search among all senders and the shorter trial | 119.9 | 70% | 1,072 |
| all of those | 119.5 | 73% | 2,082 |

The first four rows had a mistake that kept tasks from being revoked, so only they compare with each other. From A to B, the CPU fell from 11,573 s to 9,382.
The search and the trial raised the links from 19% to 43% early in the scan, but did not shorten the run. In the last row, four slow machines starved their own scans. The rule for those was never run by itself.

The projection of 400 went from 275 s to 259, and from 78 moves to 8. With 20 links slow from halfway, its 12 false warnings are gone, and its worst forecast is 16% off where it was 503%.
If the slowest machine has a fifth of the best speed, those links cost 4% where they cost 18%.

## On 400 machines again

These were other machines than d6c88c6's, again with 11% of their time stolen, and the engine had the new data path. The results were exact.

| Night | Seconds | Links full | Moves | CPU s a GB | The scan ended at | Files | Warnings |
|---|--:|--:|--:|--:|--:|--:|--:|
| calm | 289.9 | 76% | 3,225 | 78 | 91 s | 12,316 | 1 |
| 40 workers and the leader lost at 145 s, and 20 links slow from 235 s | 345.7 | 70% | | 79 | about 80 s | 11,791 | 2 |

On the calm night, the forecast was within about 6% once a quarter was done. The warning named a shared uplink of two machines, which nobody had made.
The bad night took 1.19 times the calm one. It ran second, and was about 20 s ahead when the workers died, so the true factor may be nearer 1.3.
Its links fell to 25% while the last of the dead workers' splits were scanned again, which took 100 s. For a few seconds it forecast 11 minutes, when a sole holder was rated slow.

## What is left

The projection was 11% too hopeful, so do not tune against it alone. The calm night had four parts:

| Seconds | Links full | What held them back |
|--:|--:|---|
| 0 to 40 | 35% | Every core was full. The engine got 60% of it, the kernel and the tunnels 25%, and 15% was stolen. Only a cheaper scan helps here. |
| 40 to 100 | 50 to 82% | Half the cores had time to spare. Until 56 s, a tenth of the senders were nearly full while the median one was half idle. Up to 129 links were called slow, and 22.6 GB were sent again. |
| 100 to 260 | 92% | Nothing. |
| 260 to 290 | 35%, then 0 | The last tasks and copies, and 5 s for the commit. |

- The second part is not explained. A guess is that a sender whose scan ends late owes rows to every open task, and that its backlog is then read as slow links, which moves more splits.
  The next run should have the judging of links switched off, on 260 machines. That would show what the false verdicts cost. With 64 machines or fewer there were hardly any.
- At its worst, the second run called a third as many links slow, and reached full links 20 s sooner. So some of that part may be the rented network's.
- The last part is 10% of the run, and larger tasks may have lengthened it.
- The CPU for each GB did not fall on 400, though it fell by a fifth on 64 and on 260.
- An exchange in two levels was not built. It sends every shuffled byte twice, which adds 48% to the bytes of a join whose links are full for most of its time.

Guesses that proved wrong: a longer grace before a link is judged gained nothing, and on 40 machines neither did lifting the limit on early tasks (88.2 s against 84.9).

A calm night of 400 workers on one machine was tried on 7e5cb147 and on d6c88c6. Both ran past the 175 s that we allowed for set-up, join and check together, so there is no figure.
