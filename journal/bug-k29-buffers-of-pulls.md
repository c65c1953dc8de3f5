# K29: the buffers of pulls were outside the bound on memory

The model that wrote the parallel first pulls noticed it by reading. No run has shown it: with 120 workers of 16 MiB on fast links, the peak was 31 MiB against a bound of 80. The fix was first made in [the work that was set aside](work-set-aside.md).

## The cause and the fix

A worker among many senders may have 20 ordinary pulls, 48 stragglers and 64 first pulls.
That allowed 132 pulls, whose buffers of up to 182 KiB each no share of the memory covered. Those beyond the usual 14 now borrow from the blocks, up to a quarter of their memory.
A fixed share would have cost small clusters memory that they never use. The bound is in bytes, so that the tiny pulls of a crowd keep most of their stragglers. The size of a buffer is read from the code, and was not measured.

## The test

`a_worker_with_little_memory_pulls_from_fewer_senders_at_once`, in `worker/src/pulling/tests.rs`. With 4 MiB for blocks a worker now pulls from 20 senders at once, and with 16 MiB from 37, which is also the cost.
A real cluster with slow links has not been tried.
