# The receiver's CPU: frames, vectors and passes

## The problem

A profile of cf155d66 on three workers with the `fast` size's links gave the receiver about 450 of a Zipf row's 1,130 ns: compressing the result 138, gathering and encoding 92, copying and clearing about 60,
unpacking 48, the hash join 39, row hashes 27. Checksums of bytes took another 70 over all threads.

## How it was measured

A throw-away program scanned 200 MB as four senders would, kept the blocks, and timed only `join` by the thread's CPU clock, with the product's allocator and a workspace of 64 MiB.
Two builds ran side by side. The machine had a load of 40 to 200 on 32 cores, and no counters of instructions, so figures of different tables cannot be compared. All are ns for each input row, and local.

| Data | Before | After | Result's size |
|---|--:|--:|--:|
| uniform | 419 | 295 | 1.003 |
| TPC-H | 612 | 503 | 1.015 |
