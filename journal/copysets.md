# Copies across racks, partners, and trimming

[docs/copies.md](../docs/operations/copies.md) says what is true now. This is how it came about.

## The rack became a rule

In 0.1, a target in the writer's own rack only counted as twice as busy. With uneven racks or a busy moment it still won,
and stopping one rack then broke the table. The rack is now part of `Redundancy`, which the ledger, the catalog, repair and
retirement already checked. These cases needed a decision:

- **Workers with no rack.** HDFS puts them in a default rack. That is a guess, since such a worker may stand in the very rack
  that has the other copy. So their copies do not count, and what they write is copied twice. Giving them no claims
  would have saved that traffic, but idled most of a half-labelled cluster.
- **One machine that names several racks**, as a trial on a laptop does. Dropping the demand for two machines
  would let one mislabelled host keep both copies in a real cluster, so this case has a rule of its own.
- **A worker that restarts in another rack.** The simulator found a defect here, in seed 700000913: a running join
  did not look at its accepted segments again, so the ledger refused the commit and nobody made the missing copies.

The chaos run got five faults on whole racks, and its checker no longer excuses a failure when all the workers that are out
share a rack. With seed 1, the release 0.1 had 17 violations in 53 joins, 16 of them unreadable tables. The new code had
none in 133 joins, with 25 racks struck during storms and 25 more stopped while every table was read.

## Partners

Copysets as published are made from random permutations, which every change of the roster would deal afresh. Here each pair is ranked
by a hash of its addresses, and two workers are partners if either has the other among its best few. That is symmetric and stable, and
gives a small rack more partners by itself. No other construction was built.

These are projections of 64 TB on 400 workers in ten racks of 40, in seconds of the virtual clock, with one seed each. "Before" is the
old placement, with its penalty. The runs with 4 and 12 picks came before the two changes of the next section.

| Night | Before | 4 picks | 12 picks | 16 picks |
|---|--:|--:|--:|--:|
| `calm` | 2524 | 2598 | 2536 | 2534 |
| `slow-in` | 2657 | | 2655 | 2651 |
| `slow-out` | 2649 | | 2664 | 2661 |
| `slow-both` | 2686 | 2740 | 2706 | 2698 |
| `late` | 2641 | | 2664 | 2665 |
| `wander` | 2662 | | 2730 | 2719 |
| `recover` | 2626 | 2750 | 2651 | 2644 |
| `uneven` | 3479, from [0.1's record](../docs/development/scale.md) with racks of 20 | 3633 | 3524 | 3484 |
| `rack` | 2544 | | 2568 | 2572 |
| `flicker` | 2833 | | 2821 | 2831 |
| `crash` | 2568 | | 2644 | 2613 |
| `pause` | 2529 | | 2538 | 2541 |
| `failover` | 2545 | | | 2561 |
| Fatal pairs | 11 to 22% | 1.3 to 1.6% | 3.4 to 3.5% | 4.3 to 4.6% |
| Fatal triples | 30 to 53% | 3.9 to 4.8% | 9.9 to 10.1% | 12.4 to 13.1% |

So it is not quite free. With 16 picks, most nights take under 1% longer, and `crash` and `wander` about 2%. We took 16, which is about the most
that stays under 5% of the pairs. By arithmetic we had expected 31% before, and the projection gave less. The likely reason is that
its stand-ins are so regular that the rotation among equal targets repeats.

With no racks at all and 16 picks, `calm` took 2532 s against 2518 before, `slow-both` 2694, `late` 2652 and `recover` 2652, with 4.3 to 4.5% of the pairs fatal.

On 24 workers, with 120 GB, and as means of three seeds:

| Picks | Fatal pairs, calm | `calm` | `crash` | `recover` |
|---|--:|--:|--:|--:|
| all | 99% | 71.0 | 76.3 | 81.3 |
| 12 | 59% | 71.0 | 77.0 | 81.3 |
| 8 | 41% | 70.7 | 80.0 | 81.7 |
| 4 | 22% | 72.0 | 81.3 | 83.7 |

No choice makes two losses safe there, and under 12 a crash costs more. So a small cluster picks half of its workers, and at least 8.

In real runs on loopback, counted on the workers' disks, the tables were too small to use every pair either before or after:

| Workers | Table | Fatal pairs, 0.1 | Now | Fatal triples, 0.1 | Now |
|--:|---|--:|--:|--:|--:|
| 24 | a result of about 230 files | 164 of 276 | 130 | 94% | 86% |
| 24 | a load of 400 files | 212 of 276 | 156 | 99% | 93% |
| 64 | a result of about 600 files | 534 of 2016 | 364 | 61% | 45% |
| 64 | a load of 400 files | 373 of 2016 | 304 | 46% | 39% |

## The price is paid when a worker dies

We had worried about slow links, but what suffered was a crash. All of the dead worker's segments must be sent again by its few partners,
and one of those may be slow. The projection got a night for that, `late-crash`. On 100 workers with 1 TB, and the fault at 0.9 of the run:

| Seconds, where calm is 150 | `crash` | `late-crash` |
|---|--:|--:|
| copies go anywhere | 166 | 169 |
| 8 picks | 186 | |
| 16 picks, with those copies counted in the partners' backlog | 170 | 189 |
| and a segment is joined again when its holder would be late with it | 163 | 166 |

Counting the backlog gained about a second at 0.5, and nothing at 0.9. Joining again is what helped, though at 0.5 `late-crash` still takes
171 s against 162. On 24 workers it cut `late-crash` at 0.9 from 138 s to 84, as the mean of three seeds. At full size, with the fault at 0.9,
`crash` takes 2685 s and `late-crash` 2711. With copies going anywhere, on a cluster with no racks, they took 2775 and 2908.

A loaded table has the same weakness, which was not measured: if one of its holders sends slowly, only that worker's partners can take over its scans.

## Trimming

A copy that a worker wrote itself is confirmed without being read, which is not enough to delete another copy on. So a trim has both keepers read theirs.
Two races shaped the rest. A deletion that is held for the log could reach its worker after that copy had been credited again, so the order
is bound to one session, and until the worker acknowledges it, its word that it has the file is not believed. And a worker retries a failed deletion of an orphan
later, which is safe only because that name is never wanted again, so a surplus copy has an order of its own that is tried once.

## On the testbed

Release 0.1 and `99f368a` ran alternately at the standard size on a quiet machine, with seeds 101 to 103. The results were not
checked in these runs. Each figure is the median and the worst of three, in seconds.

| Scenario | 0.1 | With partners | Over calm, before and after |
|---|---|---|---|
| `calm` | 29.1 / 29.5 | 29.7 / 30.0 | |
| `slow-both` | 30.9 / 31.0 | 31.6 / 32.8 | 1.06, 1.07 |
| `crash` | 32.7 / 32.9 | 32.2 / 34.1 | 1.12, 1.09 |
| `wander` | 31.4 / 31.5 | 32.3 / 32.6 | 1.07, 1.08 |

The calm run is 2% slower and moves 3% more bytes. That matches the cost of [dropping an encoding that Spark cannot read](reading-back.md), which
that commit also has, and which makes the result 4.8% larger. Against their own calm runs, the bad scenarios are unchanged within the spread of the runs.

## The rule in use

As of release 0.2.

unlikely, a worker shares files only with its partners, of which it has about 18, or about half of a cluster
that has under 32 workers. They follow from the workers' addresses and racks, and there is nothing to set. If fewer than four
of a worker's partners can take a copy, other workers are used.

With `--copies-across machines` on workers that name racks, a worker's partners are in its own rack as far as that has enough. Both
copies of a file are then usually in one rack, which spares the uplinks, and is why such a table does not survive the loss of a rack.

Among 400 workers, under 5% of all pairs and about 13% of all triples then hold both copies of some file. Among 24, it is up to 60% of
the pairs, so a small cluster must not count on surviving two losses at once. Partners do not help against a second loss that comes
during a repair: fewer workers matter then, but the repair takes longer.
