# Using the whole of one machine

With no cluster, a join of 3 GB took 7.4 s on 32 cores, where DuckDB took 6.6 s with twice the CPU. Eleven cores were busy on average. That is every new user's first comparison.

## What serialised it

The first guesses were locks, the loopback connection and too few splits. None of them mattered: a lone worker pulls from itself with no socket, and its 527 splits kept 32 threads supplied.
The debug log's `scan`, `pull` and `join` lines, drawn as a timeline, showed five other causes. Each was a rule that suits a worker behind a slow link.

| Cause | How it showed | Change |
|---|---|---|
| The default memory was 8 GiB, on a machine of 128. Runs got 2 GB of it, and then one thread spilled them while 31 waited. | 3.3 GB spilled, and scans of 0.2 s that took 3 s | A join with no cluster may have half of the machine. |
| A worker has 64 tasks, whatever its threads, and they shrink only when two are left. That made two waves of 32. | The last wave ended raggedly, over a whole task's time. | `scheduler/alone.rs`: a task has two thirds of a thread's share of what is left, down to a 16th of its whole share. |
| Tasks were opened during the scan, to fill a link that is not there. So they were cut before the hot partition was known. | One task had three times the rows of any other, and ended last. | No task begins before the scan has ended, and only 1.5 for each thread are open. |
| The result was read back by two threads, merged by three and checked by eight. | 0.9 s from the last join to the commit | A quarter of the threads read back. All merge and check, if the memory allows. |
| One thread checksummed a whole file at its attach. | Not in this benchmark, whose files are many, but with one large file | Parts of 16 MiB are checksummed side by side. |

The early tasks had a second cost. When a scan took over some seconds, they had received nothing for that long, and were all taken for stuck as it ended. The worker was then rested, and up to 39 tasks were done again.

Scans and joins also ran at a niceness of 10, so that blocks for a link come first. On a machine with other work, the join then got 2.6 cores of 32. With no cluster they now run as any program does.

## Huge pages

The join took 1.23 million page faults, and 12.9 s in the kernel. The experiment that first tried huge pages never gave them back, which breaks the bound on memory.
Here the allocator's list of free ranges is refilled with aligned huge pages, an eighth of what is in use at a time. The unused part of a refill counts as free, so the old bound and the old unmapping cover it.
Near the bound, and for buffers over 64 MiB, it maps small pages as before. Below 512 MiB of `--memory` it never uses them, since a page that is partly filled is wholly resident.

Faults fell to 0.15 million, and the kernel's time to 8.1 s. Those are single runs on a busy machine, and the second also spilled nothing, so they overstate what huge pages gain alone. The earlier experiment measured 2% of the CPU.

## What it gained

`testbed no-cluster`, on an idle machine of 32 cores and 128 GiB, with its data in memory. The two builds alternated, with nine joins each, and every result was checked.

| | Seconds, median and worst | Over DuckDB | CPU seconds | Scan ends | Joins end | Commit | Result GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| cf155d66 | 7.41, 8.73 | 1.13, 1.23 | 89.1 | 3.6 | 5.7 | 6.6 | 2.16 |
| With these changes | 3.86, 5.27 | 0.61, 0.77 | 89.7 | 1.2 | 2.9 | 3.4 | 2.14 |

The phases give each change's own gain: 2.4 s in the scan, from the memory and the huge pages; 0.4 s in the joins, from the tasks; and 0.4 s after them, from the threads. The other 0.3 s were before the join and at the exit.
That build checksummed parts only of files over 128 MiB, and merged into 17 files, so 15 threads idled then. Both have been changed since, and not timed.

**The bar of 0.5 was missed.** 90 CPU seconds on 32 cores take 2.8 s, which is 0.43. Scan and joins keep about nine tenths of the cores busy. What stands in the way is the CPU of a row, and 0.9 s around the join:
the start of the quorum, the attach, and merging 2.1 GB of small files.

## What it costs

- The process held 7.0 GB in place of 4.7, and a larger join will take up to half of the machine. So the limit of the process's own control group now counts, in either version, and not only a container's. Two such commands at once need `--memory`.
- Nearly all segments are now small enough to be merged, where half were. On a real disk the result is therefore written nearly twice. At about 100 MB for each thread's task, most would be left alone again.
- More memory would have made larger lookups, which one thread loads. With one worker their default now stops at 1 GiB.

## Not done

Several threads could spill at once, but they share one file, whose writes the kernel serialises, and each would write a smaller run. So a join whose runs pass about a sixth of the machine's memory still scans at the speed of one writer.
