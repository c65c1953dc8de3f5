# Popular keys on hundreds of workers

## The problem

On 400 machines the shuffle was 0.63 of the input, and on 20 it was 0.42. [The table](where-the-time-goes.md) put that down to the list of popular keys, whose length was capped by the leader's link: 12,000 keys on 400 workers.

There were two limits, and the cap hid the second.

- **Passing the list on.** The leader sent it to every worker. Two million keys to 400 workers would be 3.2 GB.
- **Finding the keys.** A sample named only the keys that it repeated. A key that just pays on 400 workers has one row in five million, so a sample of a million rows hardly ever repeats it. By arithmetic the old samples saw about 40,000 keys, whatever the cap.

## Options

| Option | Verdict |
|---|---|
| Send every sampled key to the leader | 25 million keys for 500 GB, and 500 million for 64 TB, through one link and one thread. |
| Larger samples that name only their repeats | A sample must be as large as a third of a share, and the commonest keys come from every one. |
| Each sender decides by itself which keys stay | It needs no list. But a row's partition would no longer follow from the plan, on which the ledger rests. |
| **A census: workers pool their samples by ranges of the hash** | **Built.** The leader hears of each popular key once. |
| Pass the list down a tree | Each level sends it several times, so 400 workers at 64 Mbit/s would wait about 3 s. A slow parent holds up its branch. |
| **Give each part of the list to one worker, from whom all fetch it** | **Built.** The leader sends the list once, and once more for each holder that fails. |

## What was built

- The first round of samples stays. A census follows only if that found skew, and rarer keys than it can see would pay. **Uniform keys cost nothing more.**
- Up to 128 members each sample as many rows as it takes to see the rarest paying key five times in all. Once three quarters have been heard, the rest get half as long again. A member that is left out costs its range of keys.
- A count overstates, since among millions of rare keys thousands are lucky. Good and Turing's estimate corrects it. It counts samples and not rows, so clustered keys are not taken for popular.
- The list has at most two million keys, and fewer if its table would take over a third of the smallest worker's memory for a join. A worker charges it to its memory for open joins.
- A worker holds back its scans until it has every part. Each is checked against its digest, since a wrong list would lose matches and no row checksum would notice.
- A fingerprint has 32 bits. At 64 TB ten or more rows of the small table share each, and all go to every worker. The threshold now counts them.

## What a popular key costs

The earlier estimate of 30 s counted the rows that stay, and forgot the repeats. These are single runs of 32 workers on one machine, with 36 MB each, Zipf keys and links of 8 Mbit/s. The machine was busy, so only bytes count.

| | Popular keys | Shuffled MB | Result MB | Both |
|---|--:|--:|--:|--:|
| before | 4,408 | 593 | 910 | 1,503 |
| a census, with the old threshold of 3 | 17,327 | 563 | 933 | 1,496 |

So nearly all of the gain was lost again. One repeat of a parcel, which has 39 bytes in the input, added 56 bytes to the result. If rows on the link cost their average, it added about 130 there, where it travels in blocks of a few dozen rows.
That put the threshold at six rows on each worker. It was still too low, as separate machines showed.

## On 400 machines it did not pay

[These runs](where-the-time-goes.md#a-third-time-with-the-census) had 1.25 GB on each worker.

| Workers | Threshold | Popular keys | Shuffled GB | Result GB | Both |
|--:|---|--:|--:|--:|--:|
| 400 | no census | 12,221 | 313.7 | 349.2 | 662.9 |
| 400 | 6 | about 225,000 | 304.5 to 306.7 | about 356 | about 661 |
| 400 | 12 | 100,647 | 310.7 | 351.2 | 661.9 |
| 20 | no census | 124,550 | 10.55 | 17.68 | 28.2 |
| 20 | 6 | about 367,000 | 9.52 | 17.95 | 27.5 |
| 20 | 12 | about 204,000 | 10.06 | 17.76 | 27.8 |

With a threshold of 6 on 400, ordinary pulls fell from 310 to 284 GB. But a row that stays saves only about 18 bytes, since popular keys compress well, and a repeat cost about 227. So a key pays from twelve rows on each worker, which is the threshold now.
Either way the gain on 400 is under 1% of the bytes, and the census delays the first scan by about 3 s. Scans also took longer, but other changes came with it.

So a census now needs a share of 16 MiB for each worker in the cluster: 320 MiB on 20, and 6.25 GiB on 400. **That rule rests on these two sizes, and was added after the runs.**
At 64 TB we estimate a gain of 1.5%. The projection says 5%, but it prices rows at their average.

**The gap between 20 and 400 workers cannot be closed by any list.** A key needs twenty times the rows to pay on 400, and a cluster of 20 gains from the census too.

## Wrong guesses

- *The cap was the limit.* Lifting it alone would have given 40,000 keys.
- *The list was worth 30 s on 400.* That counted rows, and not compressed bytes. It is worth none there.
- *The threshold of 3 was right.* It had never been reached, so it had never been tested.
