# T6: checks that were loosened

## How it showed

The simulator accepted any stuck load or attach, and any stuck join with a short stall timeout, once some fault had been seen, however small and however long ago.
So its seeds passed while jobs failed that had all they needed. Several other checks had been changed after a seed failed. An independent review held each against [the promises](../testing/audit/promises.md).

## The cause, and the fix

The oracle asked whether there had been a fault. P37 asks whether enough survives. `oracle/shortages.rs` now answers that question at the moment of the failure.
A node counts as working if it has had no fault but slowness for 5 s, which is what the outside audit allows too. Every change below only takes an excuse away.

| Check | As strict as the promise? | Now |
|---|---|---|
| A stuck join with a short stall timeout | No. | It must lack the quorum, a working holder of some input file, or working machines for its copies. |
| A stuck attach | No. | It must lack the quorum, or as many workers as its `--min-copies`. |
| A stuck load | No. | Its client must be dead, or it must lack the quorum, machines for its copies, or a worker to which it has uploaded. The modelled client uploads only once. |
| An attach that finds a bad file, or none | No. | The worker that it names must have a damaged file in that folder, or a fault. It finds none only if no working host has one. |
| An attach that refuses incomplete input, changed after 0.1 for seed 9859 | That change is right, since no attach can see the files of a worker that has never enrolled. But the loss of any machine excused it too. | A file of that folder must have lost a copy, or lie on such a worker, or a worker on the roster must have been emptied. |
| An attach that leaves a file out, with a warning | No. Any wiped machine excused it. | That very file must have lost a copy, which makes `--min-copies` untrue. |
| A commit that lacks its witnesses, new after 0.1 | No. Any earlier fault excused it. | Some node must be in trouble, or retiring. |
| Steps of a scan count as progress on a slowed host, changed after 0.1 for four seeds | No. It was meant for slow disks, and covered slow links too. The same excuse [once hid seed 51972](chaos.md). | Only a slow disk or slow processors earn it. |
| 3bcd534: bytes that move for the first time are progress | Yes. P43 lets work that advances take longer, and the ledger's clock and the bound on a whole run still apply. | Unchanged. |
| 94efbf2: a retirement's time replaces a shorter stall timeout | No. It excused a job that hung beside a retirement. | It applies only when no job runs. |
| 94efbf2: the bound on a run counts forced rescans | Yes, though it is generous. No promise bounds that time. | Unchanged. |
| 94efbf2: a job that cannot finish may do unlogged work first | It matches the narrowing of P39, which is bug A7. | Unchanged. |
| 94efbf2: the chaos run allows absent workers while `status` shows two down | Yes. It still demands the whole table. | Unchanged. |

The chaos run's expectation that 85efddb removed belongs to L6.

## What then failed

On the engine of f34bb84, 26 of 8,500 seeds failed. They were the first 3,000 ordinary seeds, the first 3,000 with slow processors, and CI's seeds of the five other families.
Each is a job that was failed as stuck while it had enough, and so is a bug of the engine.

| Seeds | What happens | Bug |
|---|---|---|
| 53, 147, 1281, 2054, 500000299, 600000174 | One worker's disk hangs. An attach with `--min-copies 2` waits for it and fails, where it would go on if that worker were dead. | C5, P106 |
| 690 | A join fails 6.7 s after the last fault has healed, and blames a disk that was last full 17 s before. | F1 |
| 1000000000 plus 232, 388, 613, 946, 1194, 1659, 1848, 1950, 2165, 2205, 2234, 2317, 2535, 2758, 2834 or 2867 | Some workers' threads hang, or did. The stall timeout of 8 to 17 s ends, although sound workers could do the work. | F1 |
| 1000001790 | The join waits for a worker that is cut off, and fails, although others have its files. | F1 |
| 1000001058, 1000001393 | Sound workers with slow processors are blamed for tasks that do not advance. The second has no fault at all. | F1 |

[The fix of F1](bug-f1-healthy-joins-failed-as-stuck.md) and a change to the attach cured all of these but 1000001194.

## The test, and the cost

The seeds in `testing/simulator/tests/seeds.rs` are the test, and eight of them are in the table above. The change touches only the simulator, so it costs the engine nothing.

## The attempt to break it

Another engineer read each change to the oracle, found that every one only removes an excuse, and ran 24,000 seeds of all families with it while fixing F1.
It caught a first version of that fix, which let doomed jobs fail too late, in 14 seeds. Each violation that was traced was a real fault of the engine.
