# B169: an export failed as stuck while workers read its files for their checksums

A model that tested the operator's tools found it. Since [K20's fix](bug-k20-an-overwritten-file-is-served.md), a worker reads all of an attached file before it sends a client any byte, unless it has the checksums cached. Two exports failed that 48ea14f5 completed.

| Input | Cause | Fix |
|---|---|---|
| Six files of 6 MiB, at 1 MB/s a worker | The worker sent an empty piece only after each 4 MiB, so the client hung up, and each try began again. | It sends one after each read of 256 KiB. |
| 160 MiB at 4 MB/s, with one stop of 12 s | Empty pieces were no progress, so the first failed try after the stall timeout ended the export. | Each counts as the bytes that were read, in `head` and `cat` too. |

Empty pieces on a timer were rejected, since a disk that hangs would then hold a client for ever. A pass that is repeated counts only three times over, like any transfer, so a file that always fails still ends the read.

The pass now takes 16 times as many steps and empty pieces, which was not timed. The test is `a_read_outlasts_a_fault_late_in_a_long_check_of_an_attached_file`, in `hanging_inputs.rs`.
