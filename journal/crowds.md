# Crowds: when every pull is tiny

## The problem

At full size a pull is megabytes. With 400 workers on one machine, each has 8 MB, so two workers trade 20 KB in the whole join.
The first calm run on 400 had not ended after 5 minutes, where the limit was half a minute. On 200 it took 6.8 times the limit.
Meanwhile 100 separate machines with 500 MB each took 0.91 times theirs. So the trouble was small pulls on slow links, and not the count of workers.

Most figures below are from a model of the crowd that fits on 8 cores: 100 workers with 2 MB each at 1 Mbit/s, MTU 9000. That is the
same 20 KB for a pair. Its limit is 28.8 s. Each is a single run, on virtual machines whose speeds differ, so only large differences count.

## What was wrong

1. **Copies filled the queues.** A link's queue held 64 packets, which is 4.6 s at this rate. TCP fills whatever queue it meets. Pulls and heartbeats waited behind.
2. **Small answers have no congestion control.** One that fits in TCP's first window leaves at once. A hundred receivers with one pull each
   queued half a minute of data on a slow sender. Its heartbeats stopped, and it was declared down.
3. **Receivers gave up after 4 s and dialled again.** The handshakes alone then filled the slow link, so it never came back.
4. **Links were judged on five packets.** After 20 s, over half of all links were rated slow, most at a tenth. A slow rating withheld the work that could have cleared it.
5. **Each claim costs a pull from every sender.** That is about 1 KB and 1 ms of CPU, however few rows it brings.

## What was tried

| Step | Calm, s | `slow-both`, s |
|---|--:|--:|
| Copies paced by grants, a gate on small answers, three claims a worker | over 80 | |
| The same without the pacing | over 80, and 160 pulls timed out | |
| The same under `even`, which judges no link | 66 | |
| Rounds of judging last until a link has carried 256 KB | 61 | |
| The same, with up to 32 tiny pulls in flight in place of 8 | 73 | |
| Five claims a worker; a small pull's wait counts for less | 58 | over 90; a worker down |
| Loans; the gate counts what has got through | 55 | over 100; two down |
| Receivers wait longer in a crowd, and pull less when little arrives | | 72 |
| A busy uplink excuses its worker's inbound link | 54 | 78 |
| Only plain slowness counts; one round convicts a swamped link | | 65 and 72 |

- **Grants** (`worker/transfer/credit.rs`). A copy may have in flight what it got through in the last 300 ms, and a 128th of its file. Where
  queues are shorter than that, it is never held back. Socket buffers could not do this: they cannot go below two packets, and setting one ends its tuning for good.
- **The gate** (`worker/outflow.rs`). A sender looks at which of its small answers the peers' kernels have acknowledged. Its uplink is first in, first out, so one
  acknowledgement clears all before it, and a slow receiver holds up nobody. The first form opened freely for 400 ms, which was time enough to queue 3 s.
- **Loans** (`placement/senders/loans.rs`). With 5% of workers slow, one file in 400 has both its holders slow. Serving a file of 125 KB in 700 pulls
  costs about four times the file. So the file is copied once to a healthy worker, who scans it. Files at full size are far too large to qualify.

## Then on 400 workers

The model hid five more faults. These are single runs on 400 workers with 8 MB each at 2 Mbit/s, whose limit is 58 s.

| Fault | Seen as | Cure |
|---|---|---|
| During the scan, pulls bring a few rows from busy senders. Forty sound inbound links were rated at a tenth. | calm in 126 s | No inbound link is judged while a quarter of the workers compute. |
| Three copies, held up at their other ends, convicted a sender. Its files were lent, and every claim waited for the loans. | calm in 133 s | A sender is convicted only with twelve or more waiting at it. |
| With a larger least window, copies kept queues longer than the gate's 200 ms, and starved the answers. | calm not done in 150 s | The gate allows 700 ms. Calm then took 100 s. |
| A loan was ended whenever its lender fell silent, and after three tries the file was served as before. | `slow-both` not done in 260 s | Only a lender that is down ends a loan. |
| A worker that is slow inbound sent its loan quickly, was rated sound, got its splits back, and was swamped again. | `slow-in` at 17% after 126 s | A swamped worker is spared for five minutes, both ways. |

Two delay-based controls on one link compete, and the one that tolerates less delay loses. We should have seen that before trying it.

The last cure has a price: in a crowd on links under 8 Mbit/s, a swamped link that recovers goes unused for those five minutes, which are now ten.

## A second look

The cures above left `late` at 1.50 times calm, and 1,000 workers did not finish. The excuses in the first, second and last rows of that table are gone:
slow links in a crowd are now found by their [lag](lag.md), and a *choked* worker gets no work for ten minutes. These are single runs again.

| Fault | Seen as | Cure |
|---|---|---|
| A slow worker that was not yet found had the least to send, so it was chosen to borrow six files. | `slow-both` not done in 200 s | A borrower is a link that has been seen to be fast, and takes one file. |
| One holder lent two large files while their other holders idled. | the last loan took 66 s | A file comes from all of its holders at once, a few KB at a time. `slow-both` then took 105 s. |
| After a link slows, its queue is 20 s long, and TCP backs off. A loan waited for one such connection. | `late` in 137 s | Idle connections race the stuck one, and a failure does not retire it. 114 s. |
| A choked worker went on sending its segments, beside its loans. | copies of 40 s | It loses every claim at once. |
| A home was claimed in two or three pieces, each with a pull from every sender. | three pulls in ten brought almost nothing | A piece must be worth eight times that overhead. |
| Keepalives on 2,000 idle connections. | 5% of each link of the 1,000, which is half of a slow one | Data connections end by themselves, so they are probed only after 15 minutes. |
| Everyone pulled from the first few senders to finish a scan. | on 1,000, eight sound senders choked in the first 15 s | Tiny claims are bound once nine tenths of the scan is done. No sound link was then choked on a calm night. |

Two of our own cures then failed.

- *Late in a join, a file is cheaper to serve than to lend.* By bytes it is. But 400 receivers that ask one choked link time out, dial again, and keep it full for good. One `late` run
  was stopped after 11 minutes. What only choked workers hold is now always lent, and that run took 138 s. A choked worker that has fallen silent is also no longer asked, so that its link can drain.
- *Two excerpts at a time from each lender keep its queue short.* That is for each loan. In a chaos round with four joins at once, lenders were lost again and again, and the joins overran their bound.
  We infer that dozens of excerpts were queued on each. They now take turns at the gate. The same seeds then passed, though a chaos run does not repeat exactly.

What is left at 1,000 is size. A worker has only three or four claims, of a minute each. A key with 0.05% of the rows makes one claim three times as large, and no
scan can see that: a split has about one row in each partition. So the links are 85% full for 300 s, and then a few dozen claims take two minutes more. The keys sampled for homes could
show such partitions. And 44% of the bytes on the links are beyond what the limit counts: handshakes, requests, and blocks of forty rows that compress badly.

We weighed relaying through a second worker, which would make the pulls thirty times as large. It doubles the shuffle, and a relay is a new kind of source, with its own failures.
At full size pulls are megabytes, so it would serve only the testbed. We did not build it.

## Wrong guesses

- *More pulls in flight would hide the round trips.* They lengthened the queues, and more links were misjudged.
- *Fewer, larger claims would be faster.* Three claims a worker sent 11% fewer bytes than eight, and used 27% less CPU, but took as long. The end is coarser. Five is a compromise.
- *A link that receives little is slow.* Most of those were workers whose own uplink was full, so that their requests waited.
- *Warm connections would help.* Warming on links without limits left the leader with a typical rate fifty times too high, and everything looked slow.
  The leader now starts afresh when all links fall together. Even so, a warmed `slow-both` did worse than a cold one. We suspect TCP, which had learnt short round trips, and resent too early.
  The testbed's setting for warming came in ae627db, and has been removed.

## Where `late` stands

At 06c1707, three runs on 400 took 1.21, 1.55 and 1.29 times calm. The links slowed at 46, 30 and 78 s. In the worst, the cluster's links stood under a tenth full for half a minute,
while the slow workers' uplinks emptied. That is the wait for files whose two holders are both slow. Each cure above shortened it, and none removes it:
every claim needs rows of every file. Letting a claim finish without those files, and joining them in a last small round, would. That was not built.

## What it cost elsewhere

Nothing that we could see. Twenty workers at 16 Mbit/s with 40 MB each, the engine before (`b11809c`) and after, in turn on one machine:

| Night | Before, s | After, s |
|---|--:|--:|
| `calm`, median of six | 32.3 | 32.5 |
| `slow-in` | 33.3 | 32.8 |
| `slow-both` | 33.6 | 33.5 |
| `late` | 32.8 | 31.7 |
| `recover` | 37.4 | 37.6 |
| `uneven` | 42.7 | 41.6 |
| `rack` | 41.8 | 41.7 |

The later engine also had cheaper scans, so these do not isolate the change.
