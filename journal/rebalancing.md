# Moving files to new workers

## The problem

After two workers had joined a cluster and a refresh had run, they held 9 MB beside the others' 550. A refresh keeps its files where they are, so nothing ever filled a new disk.

## A move is a repair and a trim

The leader could already make one more copy of a file, and delete a third copy once two others had been read and the decision witnessed. A move is those two, with the target pinned and a hint of which copy should go.
So it has no command, no stored state and no safety argument of its own. A new leader does not know the hint, and trims the newest copy, which undoes at most a few seconds of moves.
`placement.rs` plans all three kinds of copy from the catalog and the fleet, and `repairs.rs` carries them out in the order retirement, repair, move.

## Which file, and where

| Rule | Verdict |
|---|---|
| From workers above the mean to those below it | Not built. With racks of unequal size, every worker of the small rack is above the mean, so a new one there would never fill. |
| From a file's fuller holder to the emptiest partner of its other holder, if they differ by an eighth of the mean | Chosen. It keeps the copysets, and every move lowers the sum of the squares, so it ends. |

Files are visited in a scattered order, so that a new worker gets some of every table. The gap must also be 4 MiB and one and a half files, so small clusters stay as they are.

## How fast

An idle cluster moves files at full speed, and calls its moves off when a job begins. While jobs run, a worker earns 3% of its link's rate, and a move begins once both ends have earned its bytes. Pausing altogether would never balance a cluster that is always busy.

The first version kept 16 files in flight for each worker. On links of 16 Mbit/s they all ended together after 8 s, so an idle gap of 3 s between joins moved 2 MB and threw the rest away. It now keeps three seconds of the link in flight.

Four workers with links of 16 Mbit/s stored 105 MiB each, and two more were added. This was one run on a busy machine, and the calm joins came last.

| | |
|---|--:|
| A join that began while files moved at full speed | 8.8, 9.6, 8.9 s |
| The join straight after each | 8.6, 8.8, 9.0 s |
| The same join once the cluster had settled | 7.9, 8.0, 8.3 s |
| The means' ratio, against a bar of 1.1 | 1.11 |
| The fullest worker over the mean, once settled | 1.04 |

The moves' bytes do not explain that ratio, since the links carried 77 to 80 MB in either case. An earlier run took 8.1 to 8.7 s while files moved, and its calm joins were spoilt by other load. It needs a quiet machine.

## What testing found

The audit killed the new worker at each step. After its last restart, `status` said `settled` while that worker was still empty: a failed move made it rest for a minute, and a resting worker was left out of the comparison.
Only a refusal by its own disk now costs a minute, and `status` says `waiting` for as long as it rests.

## What is left

- It evens out bytes, and not the share of each disk that is used. A small disk only stops taking files once it lacks room for scratch.
- A table that some join is always reading never moves, since nothing is trimmed of it.

## Workers that hold no input

Going from 12 to 24 workers, of which 6 held the input, gained nothing. **The limit is the holders' outbound links.** This is one run of 72 MB on links of 8 Mbit/s, on a busy machine.

| Workers | Seconds | Popular keys | Shuffled MB | The holders' share of the tasks | Their links need, s |
|--:|--:|--:|--:|--:|--:|
| 6 | 19.6 | 2,521 | 28 | 100% | 15.2 |
| 12 | 12.4 | 1,969 | 30 | 43% | 9.5 |
| 24 | 14.0 | 0 | 53 | 21% | 11.0 |

The last column is the shuffle and the copies of the holders' own segments, over their six links. Every row leaves a holder once, in the shuffle or in a copy, so no placement goes under about 9 s.
The shuffle doubles on 24 because a share is then under the 4 MiB from which popular keys are looked for. With them, the same rows would leave as copies. So nothing was changed.

## A seed that ends in the middle of a move

At d27b4264, seed 85000396 failed with "h2 is not listed for segment". Its replay shows a sound move from w2 to w0: the third copy is logged at 304.0 s, and the trim of w2's at 305.1 s. The order to delete it went out at 305.5 s, once that entry was witnessed, and the simulator's last check looked at that very instant.
So no copy was lost, and the check met a surplus one with 0.4 s of life. Later changes shifted the seed's draws, and it passes, as do the 1,500 from 85,000,400. That was no fix, and the last check [now waits](the-last-check-and-the-moves.md#the-simulators-last-check) until no file is moving.

## The rules in use

As of release 0.2.

Stored files move from fuller workers to emptier ones by themselves, so a new worker fills up. A file moves while the two workers differ by an eighth of the mean and by 4 MiB, as far as racks and partners allow.
It first gets a third copy, and the one on the fuller worker is then deleted as a surplus copy. Managed copies move too, but your own attached files and a refresh's index do not.

| While | Moves |
|---|---|
| no job has run for five seconds | use the links in full, and are called off when a job begins |
| jobs run | take 3% of a link, and leave alone the tables that those jobs read |
| copies are being repaired, or a worker is retiring | wait |
| a worker's link is slow, or its disk has less free than both `--scratch` and a quarter of its size | do not go to that worker |

A worker that returns after its files were repaired brings third copies, which are then deleted. Two holders that meet the
table's rule first read their copies against the checksum, and the decision is logged, and its position in the log recorded by workers, before anything
is deleted. A table is left alone while a join reads it.
