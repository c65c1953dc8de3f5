# Tests that raced

One failed test refuses a whole submission. So the tests of whole processes were run several times on a machine with a load of 30 to 80, and each failure was traced to its cause.

## An identical file became a copy

`of_the_input_folder_only_the_files_of_a_committed_table_are_served` failed in CI, and cost a submission. It attached a table on one worker, wrote the same files on another, and expected that one to refuse them.
Since [B81](bug-b81-a-returned-holder.md), a worker whose `--input` changes is searched, and becomes a holder of the files whose bytes it has. The test passed only while its requests outran that search.

The product was right, and the test was wrong. Its purpose is that a worker does not serve an unrelated file at a table's path. That file now differs in one bit, and is asked for with the table's checksum and with its own.
A leader that ignored the holders would make the first answer `Changed`, where the test wants `Forbidden`.

## A start's code counted as memory

`a_keeper_never_holds_a_whole_manifest` measured 42 MiB against a limit of 40. The first guess was the one in its comment, that the allocator keeps freed pages.
Samples every 10 ms showed otherwise: private memory rose from 7 to 13 MiB, and no further. But a worker maps 34 MiB of code in its first 20 ms, and the first look of `PeakMemory` can subtract no earlier code.
So the test measured the size of the program, and was within a few percent of its limit in every run.

It now takes the peak of resident memory less the code at the end, of which about 1 MiB first runs after the manifest has come. A keeper that held the 22 MB would measure about 27 MiB. My first limit was 28, and a model that reviewed the change showed that this could pass, so it is 22.
The other tests of memory have limits far above a start's code, and keep the upper bound.
