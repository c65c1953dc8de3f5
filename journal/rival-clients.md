# A seeded test of rival clients

B38 to B44 were each found by a script that staged one race. `cli/tests/binary/rival_clients.py` looks for their kind with no staging.

A seed has twelve rounds, one for each of `join` or `sql`, a table, a folder or a list as input, and a result on the cluster or in Delta. Three clients share a round's job id and try twice each, through the command or Python.
One may have other arguments. A third of the calls get SIGKILL or SIGINT, some jobs are cancelled, and every input is replaced twice, or dropped.

**The check needs no knowledge of the order.** Each row names its job, its command and its inputs' versions. Each version has the span in which it may have been current, from the start of its write to the end of the next.
A result must be exactly the join of versions that one unrefused call could have seen. Every answer needs a cause in the record, so an error is a violation too unless a rival, a drop, a cancel or a signal explains it.
A slow machine only widens the spans. The price is that a seed fixes the requests and not their order, so a rare race may need several runs.

| Build | Seeds | Calls | Violations |
|---|---|---|---|
| 48ea14f5 | 0 | 72 | 5 commands exited with 0 for another list's result ([B44](bug-b44-a-repeat-confirmed-too-much.md)) |
| with the fixes | 0, 1 and 10 to 15 | 576 | none |

A seed takes about 10 s in a debug build. It has no faults of nodes or of the store, which the chaos run has. `input_versions.rs` still stages the narrow races of B38, B39 and B41.
