# Which allocator, and how it is set

A worker's peak resident memory must stay within `--memory` plus 64 MiB. Its budget counts bytes in use, and already
spends 24 of those 64. Code and stacks take about 13. So the allocator may waste about 25 MiB, however large the job.

## How it was measured

`lazyjoin local --workers 3` joined 602 MB of nightly data on loopback, with its disks in memory. The figures are the
largest `VmHWM` of the three workers, and the CPU seconds of all three. Each is one run. The machine was very busy (a
load of 50 to 240 on 32 cores), so small differences in CPU mean nothing.

Peak MiB, then user + system seconds:

| Allocator | 16MiB, 32 threads | 64MiB, 2 threads | 256MiB, 4 threads | 256MiB, 32 threads |
|---|---|---|---|---|
| *the bound* | *80* | *128* | *320* | *320* |
| mimalloc 3.7, no huge pages | **122**, 33 + 8 | **150**, 29 + 6 | 316, 36 + 8 | **360**, 35 + 8 |
| mimalloc, purging at once | | 92, 35 + 27 | 188, 43 + 43 | |
| glibc, defaults | 60, 34 + 9 | 97, 32 + 6 | 213, 31 + 6 | 267, 34 + 7 |
| glibc, mmap and trim at 128 KiB | | 80, 32 + 14 | 186, 39 + 24 | |
| glibc, mmap at 256 KiB, trim at 1 MiB | 57, 34 + 11 | | | 215, 36 + 11 |
| glibc, mmap at 1 MiB, trim at 4 MiB | 60, 36 + 11 | 92, 31 + 7 | 203, 36 + 10 | 242, 34 + 10 |
| the same with 8 arenas | 61, 37 + 9 | | | 218, 36 + 7 |
| the same with 2 arenas | | 81, 32 + 8 | 199, 42 + 18 | |
| the same with 1 arena | | 81, 37 + 12 | 150, 49 + 30 | |
| **chosen** | 52, 31 + 8 | 82, 31 + 9 | 187, 32 + 7 | 220, 31 + 8 |

## What won

glibc, with one arena for each of `--threads` plus two, mmap from 1 MiB, and trimming from 2 MiB.

- mimalloc broke the bound in three sizes of four, and saved no CPU that could be told from noise. Making it purge at
  once mended the memory, and cost four to six times the system time.
- The first guess was two arenas, whatever the threads. With four threads that took 60 CPU seconds against 37.
- glibc's defaults held the bound too, but with 8 to 47 MiB less to spare.

No glibc setting gave the memory back after a job. At 64MiB a worker still held 54 to 95 MiB a second later. So a
thread looks twice a second, and calls `malloc_trim` if the process is idle, or within 24 MiB of its bound. Six seconds
after the join, workers then held 20 MiB (64MiB, 2 threads), 24 MiB (256MiB, 4 threads) and 27 to 28 MiB (32 threads).
A worker that has had no job holds 13 MiB.

## Since

Buffers from 64 KiB no longer come from glibc, which now has at most ten arenas and trims from 1 MiB. See [cpu.md](cpu.md).
