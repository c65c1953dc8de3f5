# Checks that raced a move

## The problem

[One check on 400 machines](where-the-time-goes.md#a-third-time-with-the-census) found a segment on one machine only, though every row was right. A move had been under way. Either a move can leave one copy, or the check was wrong.

## A move never takes a copy that is needed

A move only adds a copy. The one order that deletes a published file is `Order::Trim`, and `tables/trimming.rs` sends it in one place, after all of these:

1. The catalog names three holders, and two others than the one to go have read their copies in full, after the trim began.
2. The trim is logged and witnessed, with those two up, in the same sessions, and still holders.
3. No other trim of that file is open. The last one ends only when its worker has acknowledged the deletion.

So two synced copies exist from before the order until after the deletion, unless a fault takes one. The order dies with its session, and is tried once. The simulator checks each trim against its disks.

## The check was wrong

Each machine listed its store at its own moment. If the new holder lists before its copy arrives, and the old one after its trim, the file is counted once, although it had two or three copies all along.
A later change hard-linked the files before it digested them. That shortened each machine's look, and did nothing about the time between machines.

It was reproduced with the driver itself: six workers on one machine, and a `pause` that leaves one of them emptier. That worker listed on time, and the others 12 s late.

| Check | Runs | Called wrong |
|---|--:|--:|
| With hard links | 3 | 2 |
| With the coordinators killed first | 3 | 0 |
| The same, and one of a file's two copies deleted (three runs with no delay) | 4 | 4 |

Two earlier deletions did not count the file's copies, and one of those went unseen. So did a later one that left two of three, rightly.

| Option | Verdict |
|---|---|
| Wait until `status` says `settled` | A repair would hide a missing copy, and moves would hide where the join put its files. |
| Count the holders that the catalog names | It believes what it is to check. |
| Kill each worker before it lists | Tried. It cannot race, but the leader repairs the files of those that die first. Both deletions went unseen. |
| Kill the coordinators, and list only when all three say so | Chosen. Nothing is then moved or repaired, and a trim that is on its way leaves its two copies. |

The logs of the run on 400 were not kept, so that this is what happened there is an inference.

## The lost leader of that run

The first guess was an election, since a follower stands after 1.0 to 1.35 s of silence, and first bytes there took as long. The next run on 400 [lost its leader too](where-the-time-goes.md#a-fourth-time-for-the-release), and its logs show another cause: the leader's only core was full, and it gave up the lead itself.

## The simulator's last check

It had two faults. It gave all moves together the 180 s of a repair, and then took a file in mid-move for one with a stray copy (seed 85000396). And it ended a run while a move's bytes were still in flight, so that slow moves went unchecked.
A run now goes on until no file moves. A file may have one copy more for 180 s after it first sets out for a host or first reaches it, so moves that go in circles still fail. A missing copy is never excused. The script is `moves-outlast-the-settling.txt`.

## Seeds that did not end

| Seed | What its replay shows | At fault |
|---|---|---|
| 60100871 | A slow disk is the only one of its rack, so no copy can stand in. It reads 325 of its 331 files, each once, in 180 s. | One oracle counted a first reading as progress, and another did not. |
| 80200332 | A refresh waits for its base's copies, which cross a slow link steadily. | The oracle credited them only to the job that made the base. |
| 60100147 | For 300 s, copies from two holders got no byte while those read back, and were given up after 4 s. | The model gave a reading the whole disk unless that worker was also receiving. A real one gives way after each read. |
| 80200743 | A commit left hundreds of surplus copies. Moves took many of the turns for trimming, and were planned on loads that counted those copies. | The leader. No move now begins while other copies are being trimmed. |

With the model mended, 60100147 takes another course and still fails: its first join gives large tasks to a disk of 30 KB/s, and has not ended after 1,500 s. That is [A8](bug-a8-joins-that-crawl.md).
Seeds 60100585, 80000619 and 80000830 passed before any of these changes, since their draws had shifted, so their failures were not seen again.

## Fresh seeds

7,700 seeds of 13 families lost no data, gave no wrong row and told no false outcome. Eleven broke a promise that a job ends, or fails only for cause. None of those is fixed, and most were read only at their ends.

| Seeds | What was seen |
|---|---|
| 52300106 (**B490**) | Both holders of a kept file have full disks, and cannot link it. A refresh then joins again, but an edit waits and fails. It would have to copy the file under its old name first. |
| 50400256, 50300352 (**B491**) | A job with a stall timeout of 14 or 19 s fails as stuck while copies of another version keep arriving at the worker that it waits for. Seed 60100585 was described so. |
| 84300115, 60400387, 50400070, 50300090 | A refresh or an edit outlasts the oracle's patience. In the first three, copies were still arriving. The last passes on a later build. |
| 50400010, 85400306 | A job that has lost an input fails late, as in A7. |
| 80300022, 85300039 | A first join has no segment accepted for 75 or 180 s, as in A8. |

Of 2,400 of these seeds, the engine and oracles from before this entry failed 4, and the later ones 8. Only three seeds are common to both, since any change shifts the draws. So few cannot show whether the rate has risen.
