# Reading copies back beside the job

## The problem

A commit counts a copy only once its holder has [read it back](bug-l6-copies-that-should-not-count.md). That reading began after the job's last file, with idle links.
On disks of the recommended rate it was 12% of a join and 45% of a refresh. A holder was overdue only below a fixed 16 MiB/s, and a refresh waited for any holder that advanced at all,
so one disk at a tenth made a refresh 8.4 times as long. [The benchmarks](benchmarks-for-the-redesigns.md) have those runs. Five parts of the leader asked for readings, and none knew of another's.

## The design

| Part | Does |
|---|---|
| `cluster/read_back.rs` | Records every reading, whichever part asked: holder, process, session, file, time and duration. It judges each disk against the median. |
| `tables/showing.rs` | Takes one job's holders through reading and confirming. A join, a load and both ends of a refresh use it. |
| `tables/late_copies.rs` | Picks the files that a slow disk would read late. |
| `jobs/keeping.rs` | Has a refresh's kept files read from its start. |
| `scheduler/resources/slow_reads.rs` | Turns a slow reader into a slow worker, if a join waits for its disk. |

Retirements take their verdicts on stored files from the record. Trimming and the inventory still keep their own few lines of state, and the record notes what they ask.
The protocol, the ledger and the stored formats are unchanged.

The next two paragraphs have been replaced by [a tighter rule](the-age-of-a-reading.md).

**When to read.** At each review, a holder is asked for what it could not read in two thirds of the time left, at its own measured rate. That needs no exact forecast: a holder that gets ahead pauses.
One early file measures the rate. Nothing forecasts a refresh's stages, so its kept files are read whenever the last heartbeat shows the disk free of other work.

**For how long a reading counts.** The old rule was the holder's own pass, and then as long as a disk of 16 MiB/s would need: over five hours at 320 GB. That was harmless while reading came last, and would not be once it comes early.
The wait is now at most two passes and 5 s, so a reading at full size is at most 42 minutes old. On a disk slower than 16 MiB/s it is one pass, which is longer than it was.
The rule that holders of under 32 MiB read everything at each question is gone. On a fast disk their readings lapse within a second or two anyway, and on a slow one that rule was what made late losses cost 12 to 15 s.

**Slow disks.** No model says how many files to copy. The slow disk reads from the highest name down, copies are made from the lowest up, and each file counts wherever it is read first.
A join's holder confirms all of its copies or none, so the copies that others have read in its place are dropped from the ledger. That avoided a new kind of confirmation in the log.

## What each change gained

These are local single runs at the `reduced` size, on a machine with a load of 50 to 400 on 32 cores. Links and disks are shaped, and set the pace. Results were not compared with DuckDB's.

| Seconds, and those after the last copy | `scaled-disks` | `disks-turn-slow` | `refresh-calm` | `refresh-slow-disk` |
|---|--:|--:|--:|--:|
| Before (the refreshes are from [earlier runs](benchmarks-for-the-redesigns.md)) | 46.8, 5.6 | 52.9, 0.6 | 16.7, 7.5 | 141, 127 |
| Reading ahead, and late copies | 39.9, 0.2 | 43.7, 0.6 | 17.3, 0.9 | 38.5, 16.4 |
| Readings are renewed before they lapse, and give way a little | | | 18.8, 0.6 | 34.4, 9.4 |
| They give way in earnest, and a slow reader loses speed as far as its link could use it | | | 18.9, 4.2 | 30.0, 4.4 |
| No giving way, and the speed is bounded by the peers' use of their disks | 49.5 and 38.6, 0.4 | 44.0, 0.5 | 20.4, 2.5 | 33.3, 6.0 |
| Kept files are read in the stages' gaps (a development build, with other changes to the engine) | | | 17.1, 0.7 | 25.2, 0.5 |

The fifth row's first calm run met a load of over 300. Its second was a `late-loss` whose fault came after the end. Its `all-at-once` took 58.9 s under the same load, so that ratio says nothing.
Its calm refresh was slower than before all of this, because the reading kept the disks from the stages, and then lapsed. Kept files are therefore read only in the stages' gaps.
A slow disk then cost a refresh 1.48, against a bar of 1.4. What is left lies in the stages: the slow worker takes tasks before it is judged, and they are raced only after seconds.

## What failed

- **I expected a calm refresh to lose its 7 s of read-back.** It lost nothing. Its stages read as much from each disk as the read-back does, 186 MB in all at 12.8 MB/s, so the disks alone need 14.6 s.
  Overlap can help it only once the stages read less, or if users accept that kept files are read less often than every night.
- **Readings lapsed in a row.** With a slow disk the stages took three passes. Every holder then read everything again after them, and those that waited for the others read it a third time.
  Readings are now renewed when half of their wait is spent, also on holders that have confirmed and wait. A holder does that at most three times over.
- **Letting the reading give way to other work** ([patch](runs/reading-gives-way.patch.xz)). The stages ended sooner and the reading later, for no gain, since the disks were the limit either way.
  Worse, a sound disk then read at a fifth of an idle one's rate, and four of twenty were called slow on a calm night. A reading that takes its turn like any other work measures the disk and not its load.
- **Bounding a slow disk's loss of speed by its link,** so that a hard disk among faster ones is not starved. A refresh hardly uses its links, so their measured rate was tiny, and the slow disk kept full speed for 8 s.
  The bound is now how much of their time its peers spend on their disks.

## Two ways in which a reading could have been credited to the wrong file

A reading of a kept file counts for its hard link. But a worker copies the file where links are refused, and finds the name taken if a copy has landed first. It now reads the file in both cases.
A copy could also land on a link that had been confirmed, and replace it with a file that nobody had read. A verified file now stays, and the draft is dropped.

## What the simulator found

A new family of seeds, from 60,000,000, makes reading take time, and has disks that turn slow or rot at their sync. Its first 400 seeds, and the shift that the new orders gave to all older draws, showed four faults that had been there before.

- **B330** (seeds 60000001 and 80000005). A kept file's last holder had its data port cut, and only one worker could take the copy. The fleet calls a holder useless only on the word of several peers, so the refresh failed as stuck.
  A refresh whose stall timeout has passed while a copy keeps failing now joins in full.
- **B331** (seed 60000307). A change of the witnesses waited for a worker whose last sync had failed. Only a round asks again, and an idle log begins none, so a retirement hung for ever. Such a change now begins a round every 5 s.
- **B332** (the script `retirement-early-in-a-long-join`, and seed 829000415). Both had passed by a second or two. Copies were placed in the order of their names, so a join's new segments overtook those of a retiring worker, which now go first.
  My first fix also freed them from the limit on their target's queue, and they then starved the same retirement's stored files. Those are few and large, and each is one flow among a dozen. A join now keeps only two copies open at a worker that is fetching such files.
  Seed 814006933 was still late, behind that worker's pulls, so it also gets no new tasks while at most half of the workers are such heirs. That slows a join during a retirement, by up to half in a small cluster, which was not measured.
  These seeds [have passed and failed by chance before](bug-k26-late-retirements.md), and that issue stays open.
- **B333** (seed 85000266). An unchanged refresh and a repair sent one large file to two workers at once. The refresh took their counts in turn for one copy that kept starting over, and failed as stuck. It now follows only its own target.

One report was wrong. In seed 60000153 a refresh had to copy its table to a slow disk and read it there, which took over 79 s and advanced throughout. The oracle knew only entries of a ledger as a refresh's activity.
In this family alone, it now also counts the first reading of each file.

## On a quiet machine

These are three runs of b10bd554 on 32 cores that ran nothing else, with new data each time and every result checked. The command is `testbed scenario scaled-disks disks-turn-slow late-loss all-at-once --runs 1`.
Each ratio is to the same run's calm night. c19fc0fc's medians are [the earlier ones](benchmarks-for-the-redesigns.md), and did not alternate with these. So they do not show that a calm night is no slower.

| | Runs | Median | c19fc0fc | Bar |
|---|---|--:|--:|--:|
| Calm, seconds | 35.2, 35.2, 35.9 | 35.2 | | |
| Its time after the last copy | 0.4%, 0.9%, 0.4% | 0.4% | 12.2% | 4% |
| 5% of disks at a tenth | 1.11, 1.09, 1.00 | 1.09 | 1.23 | 1.2 |
| A late loss | 1.09, 1.13, 1.07 | 1.09 | 1.08 | 1.25 |
| All at once | 1.27, 1.27, 1.36 | 1.27 | 1.37 | 1.35 |

In the same runs, nine joins of `testbed no-cluster` took 0.53 of DuckDB's time, and the worst 0.69.

## The projection

`simulate scale all-at-once disks-turn-slow late-loss` now includes the reading: 64 TB on 400 workers with disks of 800 MB/s, one seed, from a build shortly before the last changes.
It gave 2,560 s calm, 2,567 s with the late loss, and 2,726 s with 5% of the disks at a tenth. The night with all faults at once had not been computed after 25 minutes on a loaded machine, so its hour is not shown.
It does end at smaller sizes, in about the time that their calm nights take to compute: 1.44 of calm for 600 GB on 40 workers, and 1.30 for 1 TB on 100.

## When a copy counts, and when it is read

As of release 0.2.

| After it has confirmed, the holder | What happens |
|---|---|
| loses its connection or restarts | Its copies no longer count. It is asked again if it returns, and meanwhile its files are copied from their other holders. |
| is silent | The same, for as long as `status` shows it so. |
| has waited over half a second for the others | It is asked again. If holders keep answering far apart, the limit grows to twice the gap, for those whose heartbeats keep coming. |

An attach publishes only while every worker whose listing it uses is connected and heard from. A managed copy counts once it is synced and its bytes have had the right checksum, and only until its worker loses its connection.

| Job | Its holders read |
|---|---|
| a join | while it runs, beginning as late as lets them end with its last copy |
| a refresh | the files that it keeps beside its last stage, timed likewise, and the new ones as each stage makes them |
| a load | once the upload has ended |

A disk that reads at under 0.3 of the median holder's rate is *slow*. It gets no new copies while another disk can take them, and the files that it would read late are copied from their other holders.
If a join is seen waiting for it, it also gets fewer scans and tasks, and reads nothing until the join has ended. Otherwise it reads on, and each file counts wherever it is read first. Its leftover copies are trimmed after the commit. A load takes an overdue upload to another worker. Disks that are all equally slow are simply waited for.
