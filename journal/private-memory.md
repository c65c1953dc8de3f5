# The bound is on private memory, and how its peak is measured

## The problem

The bound of `--memory` plus 64 MiB was on the resident size, which counts the program's code. Code took 29 to 42 MiB in a build for tests, depending even on how the kernel had cached the binary.
To pass its tests, a worker near the bound [unmapped its own code](bug-c7-a-file-past-the-memory.md#what-unmapping-code-does-and-does-not-save). That freed nothing, since the pages stayed in the page cache. It only lowered the measurement.

The unmapping is deleted. The bound is now on private memory, Linux's `RssAnon`, which is what the kernel cannot take back from a process without swap.
The budget has not grown into the room that this gives.

The allocator returns free pages by the same figure. Its thresholds included code, so each was lowered by 12 MiB, about what a release build maps. They were not tuned again.

## Finding the peak

The kernel keeps a peak only of the whole resident size, `VmHWM`. A small C program tried the ways to get a private peak from that. It reads 20 MiB of a mapped file, which stands for code,
fills and frees 60 MiB of huge pages, and then reads 20 MiB more of the file. So the right answer is 60. These are 20 runs on a busy machine, with a look every 20 ms.

| Method | MiB | Fault |
|---|--:|---|
| `VmHWM` | 80 to 81 | It counts code. |
| The highest sample of `RssAnon` | 0 to 58 | It saw under 7 MiB in 15 runs. |
| `VmHWM` less `RssFile`, at the end | 39 | Code that first runs after the peak hides as much of it. |
| **The highest of `VmHWM` less the previous look's `RssFile`** | 59 to 60 | It needs a thread that looks. |

The last was chosen (`testbed/src/peak_memory.rs`, and `peak_memory.py` for the scripts). It is an upper bound however late a look comes, so a starved test can fail wrongly but cannot pass wrongly.
It can miss only the last 20 ms of a process that exits, and what the kernel's own counters round away.

These were rejected without a trial:

- A cgroup's peak includes the page cache, and needs privileges.
- `RLIMIT_DATA` counts address space, such as the untouched part of each thread's stack.
- A counter in the allocator misses zstd, stacks and glibc's waste, and has the program measure itself.
- Mapping all code at the start would make the third method exact, but changes the process under test.

Spark's executors, in the comparison with Spark, are still measured by `VmHWM`, since the testbed does not start them. So were all figures recorded before this change.
