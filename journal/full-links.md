# Full links from the start to the end

**Partly cured.** False verdicts no longer waste much, and the tail of copies is shorter. A calm night on 20 machines took 194 to 200 s, where it took 213 s.
On 400 it is no faster that we can tell from noise, so it takes 1.31 times as long as on 20, where the aim is 1.25. Links are still half idle during the scan, and three ways to fill them gained nothing.

## The questions for separate machines

[The table](where-the-time-goes.md) shows links that are half idle during the scan, a tail of copies, and false verdicts. One machine cannot say what the cures gain, since they trade a worker's core against its link.
The projection gives 251 s for 256 with the cure for the tail, and nothing for either cure of the scan. It also has none of the false verdicts. So, on the same 400 machines as the engine before:

1. Do early tasks of popular keys fill the links during the scan, or more early tasks of the shuffle? Does that shorten the join, or only lengthen the scan?
2. Are the false verdicts gone, and the tail?

After those runs, again on 400:

3. Do busy processors still draw false verdicts, once they excuse a short delay? Are real slow links still found in time?
4. Does the last scan end sooner, and do early tasks then gain?
5. More early tasks did not make pulls larger, since the oldest task takes every slot. Does pulling the largest batch first fill the links?

## The causes, and the cures that were kept

| | Cause | How we knew | Cure |
|---|---|---|---|
| A | A copy went to the partner with the fewest flows, and one that had ended its pulls lost six at once. | The last worker's inbound link was full for 36 s, with six copies of 40 MB. | It goes to the partner with the fewest bytes to come. |
| B | A local hot task pulls 1 KB from each sender, but each wait was weighed as one for 128 KB. | Inbound links were rated at 1 to 40% just as their workers began those tasks. | Such pulls have the least weight. |
| C | Those tasks waited behind the shuffle's, while their worker's outbound link had nothing to send. | On 20 machines, one worker's link was half idle for 50 s, and then held up the end by 15 s. | They are pulled first. |
| D | A crawling inbound link lost all its tasks, to clear a queue that it did not have. | 83 tasks on a calm night. | That now takes a queue. |
| E | A full core delays heartbeats, and answers. | We logged the sample behind each verdict. At 5 s, 21 senders had 50 to 230 flows waiting and delays of up to 263 ms. Later ones carried half a link with no queue. | In a large cluster, full processors excuse a delay of 0.3 s, and a link that does not crawl. |
| F | The last scans shared their core with joins, and with copies, which A sends to workers that have no tasks. | They waited 9 to 14 s for a thread. | The last tenth of the scans go before joins, and a worker whose scan lags draws no copies. |

E costs time when a link is really slow, has a short queue, and its worker is computing. It is then found in eight rounds in place of two, or after the scan if it has over a quarter of its speed.

## What was tried to fill the links during the scan

- **G: early tasks of popular keys,** whenever processors set the pace. Their segments give the links something to copy.
- **H: 384 MiB of early shuffled tasks,** in place of 128.
- **I: the largest batch first,** in place of the oldest task's.

[The patch](runs/busy-links-during-the-scan.patch) has G and I.

## The runs

All are single runs with exact results, at [the table's size](where-the-time-goes.md#the-size). Only rows on the same machines compare. The third set had half as much again of its time stolen, and its engine had two levels.

| Machines | Engine | 400, s | Sent again | Sound links called slow | Scan ended: 50%, last | Copies ended: 50%, last | 20, s |
|---|---|--:|--:|--:|--:|--:|--:|
| first | cf155d66 | 263.7 | 1.0% | 71 | 32, 58 | 248, 259 | 213.4 |
| first | the same, with 5% of links at a tenth | 278.1 | 2.6% | 52 | 31, 93 | 269, 275 | 205.8 |
| second | cf155d66 | 256.0 | 0.7% | 46 | 28, 54 | 246, 253 | 213.2 |
| second | A to D, and G | 255.4 | 0.6% | 55 | 41, 76 | 246, 252 | 194.2 |
| second | A to D, and H | 253.4 | 0.4% | 36 | 32, 60 | 248, 250 | 193.5 |
| third | **A to F, which is kept** | 261.5 | 0.3% | 21 | 37, 58 | 251, 256 | 199.7 |
| third | the same, with 5% of links at a tenth | 284.4 | 0.7% | 21 | 40, 75 | 269, 273 | 208.4 |
| third | A to G | 263.0 | 0.3% | 25 | 52, 82 | 255, 259 | 196.4 |
| third | A to I | 280.3 | 0.7% | 24 | 65, 129 | 267, 275 | 200.3 |

cf155d66 was not run on the third set. Some of the links that were still called slow may have been so, since some machines had most of their time stolen.
All 20 slow links were found both ways. Outbound that took 7.7 s for the median one, against 7.3 s before. Inbound it took 6.1 s against 5.7 s, but 23 s for the last against 7 s.

## What they say

- **We did not measure each cure by itself.** A to D ran together, and then E and F were added. The projection has A alone at 252 s for 256.
- **Filling the links lengthens the scan by as much as it saves.** G took links from 40% to 70% full in the first 30 s. But the median scan ended 13 s later, no shuffled task can end before the last scan, and the links then ran out of work. [An earlier trial](disks.md#links-during-the-scan) on 20 machines found the same of H.
- **H alone changed nothing in the scan.** Ten tasks were open in place of four, but the oldest took every slot. When a sender ends a split, its batch becomes worth pulling for all receivers at once, and 200 pulls arrive within 250 ms.
- **With I the slowest scans starved,** and the last ended at 129 s.

## What stands in the way

- **The scan's 25 to 30 s.** A worker has one core, the scan wants all of it, and a full link takes about half. Only less CPU in the scan, or tasks that can end before the last scan does, would win that time.
- **The shuffle's extra 30 s.** The leader sends the popular keys to every worker, so their number is capped by its link: 12,000 on 400 workers, and 244,000 on 20.
  By arithmetic on the keys' distribution, that leaves 26% of the rows in place on 400 and about 50% on 20, which accounts for shuffles of 0.63 and 0.42. The 300,000 keys that would pay on 400 hold 41%.
  At 64 TB the cap is 262,144 keys, with 23% of the rows, where 44% would pay. To get there, workers must pass the list on to each other, and samples must be far larger.
  That was [built later](popular-keys.md), and saved under 1% of the bytes on 400. The estimate of 30 s was wrong.
- **Headers and acknowledgements** are in the links' counters and not in the limit. They are 2 to 3%.

## Wrong guesses

- *Smaller blocks compress worse on 400.* The share of popular rows explains the shuffle's size without that.
- *Slow pulls during the scan wait for a spill.* They come in herds, just after their sender's scans.
- *The bound on open splits keeps tasks few.* It allowed ten.

One set-up on 400 stalled for six minutes. Hundreds of requests were polling the board of the slowest machine, and left its generator no core. They now poll less often the more there are.
