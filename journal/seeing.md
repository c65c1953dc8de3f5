# Seeing a join: the history, the forecast and the page

The question at four in the morning is "will it finish in time, and if not, why?". All figures here
were taken on a busy machine, in a build with little optimisation.

## Where the history lives

It must outlive the job and the leader, and must not grow with the job's length or with the years.

- *In the leader's memory only* loses the very night on which a leader dies.
- *In a file on each coordinator* needs its own replication and its own repair.
- *Every sample in the quorum's log* is 2,000 rates every two seconds at 1,000 workers.

So the leader keeps it in memory, and now and then logs a compact copy that replaces the last. Time is cut
into at most 96 columns, which are paired when they run out. Every link keeps its totals, but only the 24 most
troubled workers keep a strip over time. The gap between copies is a sixteenth of the join's age, and at
most three minutes. A change of leader loses that much, and the page shows it as a gap.

For two hours on 1,000 workers, with 143 links flapping throughout (`chronicle/tests/nights.rs`):

| | |
|---|---|
| one compact copy | 48 kB |
| logged during the night | 63 copies, 3.1 MB |
| the quorum's state after 1,000 such nights | 1.7 MB |

In the projection, with the real leader, keeping the history took 0.3% of a core at 1,000 workers and 0.2% at 400.
That is 1.5% of the leader's work at 400. About two thirds of it is adding up flows. To build what the page asks for took about 1.5 ms at 1,000 workers.

## The forecast

Placement already divides the bytes that are left by what the links carry. On 20 real workers under `lazy`
that is good once the scan is over: at 16 s of a 30.5 s join it gave 13.6 s more. It failed in three ways.

**It knew of nothing but links.** The forecast is now the longer of that figure and the pace over the last
quarter of the join. Work that is lost does not count against the pace.

**Under `even`, both were blind.** With one link at a fifth, the join reached 95% in 32 s and ended at 123 s.
It was called on time for a 45 s deadline until about 40 s. The pace can only see a crawl once it has begun. Now
a crawling link's whole fixed share is counted, and the next run (128 s) was forecast at 140 s after 7 s. That
figure wanders with the link's estimate, between 88 and 215 s.

**It runs long during the scan,** because links that are not yet full seem slow. A projected calm night of
16 TB on 400 workers ended at 660 s:

| Done | 4% | 12% | 20% | 31% | 54% | 86% |
|---|---|---|---|---|---|---|
| Forecast end, s | 1263 | 1128 | 988 | 674 | 658 | 649 |

At 1,000 workers the forecast at 1% was 17,405 s, for a join of 140 s. On 20 real workers, three joins that met
their deadline had each been warned of missing it. We did not find a sound way to correct the early figure, so
it is doubted instead. There is none before 3%. A warning needs the forecast to be late even at half the
time left during the scan, and at four fifths after it. In between, the page says "At risk".

## What counts as a slow link

Placement calls a link slow below 65% of the usual rate, and is quick to do so, since a mistake costs it little.
The first page believed that after three looks, and a calm night showed four slow links out of 20. Now a link
below a quarter is believed after three looks, and any other after twelve. The last estimate alone also showed
12.3 Mbit/s on a link of 5, so the page shows a running mean.

## The page

A row of cells for each link is clear at 20 workers. A thousand such rows would not be, so a large cluster gets a
map of tiles in rack order, where a bad rack is a streak, and a table with the troubled first.

The page gets its data through the ordinary client. That one choice makes every coordinator serve it, carries it
through a change of leader, and makes `--report` the same code with the data built in. Data becomes text nodes
only, under a policy that allows no other script.

Looking at real nights found what no test had asked. A new leader reported 100% done until its first review, on
the command line too. Two labels ran into each other when the finish was near the deadline. The real
leader's projected night on 1,000 workers buried the verdict under one warning for each worker.

## The port

It is hyper on the node's own threads: an idle worker had 4 threads with `--http` and 4 without. A framework's
accept loop takes every connection, so this one is our own. It takes one each millisecond, into a lobby of 128
that evicts the oldest, as the cluster's port does. Without the token, the page is a form of under 2 kB.

| Eight threads flooding a worker | Its CPU, of one core | Descriptors | `/healthz` meanwhile, median and worst |
|---|---|---|---|
| idle connections | 2% | 140 | 0.6 ms, 137 ms |
| random bytes | 10% | 14 | 9 ms, 17 ms |
| `/metrics` | 14% | 14 | 9 ms, 19 ms |

No health check failed. A flood of well over 1,000 connections a second would fill the kernel's queue and delay
them, so keep the port from such strangers if a failed check restarts the node.

## The thresholds and the parts of the page

As of release 0.2.

| Named | When | What would help |
|---|---|---|
| `disks` | the median worker waits for its disk over 80% of the time | faster disks, or more `--memory` |
| `processors` | it waits as much for processors, or has all of its `--threads` in use | more cores or threads |
| `rack_uplinks` | in half of the racks, transfers between racks get under half the rate of those inside one; this needs `--rack` | more capacity, `--copies-across machines`, or enough scratch for the join to spare them |
| `store` | it waits as much for object storage, while its link has no queue or has carried far more between workers | a higher request rate, or more `--memory`, which allows more connections |
| `links` | otherwise; traffic with S3 counts towards a worker's link | more workers, or faster links |

The progress line says what it is now, and the summary what it was for longest, over all of the job's stages. Each earlier stage of a statement also has its own.
If the progress line showed a warning for a fifth of the job, and at least 5 s, the summary repeats it. A worker whose own disk or processors held it well
below the others is named in a warning. The page also shows how busy each worker's processors and disk were, and what each rack's uplink carried. For a statement it shows the SQL, and the stages that have ended.

- **The headline** compares the expected finish with the deadline, and lists what limits the speed.
  *At risk* means that the forecast is after the deadline, but by no more than its usual error: a fifth
  of the time left, or half while the input is still being scanned.
- **The timeline** has progress, throughput, slow links, moved work, hot keys and failures on one time axis. A
  gap is time for which no leader's record is left.
- **Links** has a row for each worker, with slow and lost workers first. *Rate* is what the link can carry, as
  measured from the join's own traffic. *Share* is its part of all bytes. A worker that is slow one way
  often looks slow the other way too, since requests and acknowledgements wait in the same queue.
  Traffic with S3 is not counted, so the links of such a join look idler than they are.
- **Joins** lists the last 400. The last 31 keep their links, and the rest only an outline.

Above 24 workers there is also a map, with a tile for each worker, in order of rack and address. Only
the 24 workers with the worst links then have a strip over time.

The summary, the page and the metrics count a join's time from its submission to its commit, including any wait behind other joins,
the merging of its files and their publishing. The listing of inputs that are named by URL comes before the submission.
The forecast includes the store's measured rates, and from the first uploaded segment on, the merging.

| | `/healthz`: restart it if this fails | `/readyz` |
|---|---|---|
| coordinator | it answers | it leads, or has caught up and knows the leader |
| worker | its main loop has run in the last 30 s | it has a session with the leader, is not draining, and its disk is not stalled |
