# K68: a command aborts if it cannot start a thread

A model that audited the cluster found it by accident, when its 51 clusters used up the machine's threads. Commands then ended with an undocumented exit code, and one node ended by itself. [The audit](audits.md#commit-5fcc8329-which-was-set-aside) has the runs.

Tokio panics if it cannot start its first threads, and a panic aborts the process. A node that is already running waits for threads, which `nodes_that_can_start_no_thread_do_their_work_once_they_can` shows.

Guarding the start of the runtime was not enough: a join with no cluster first starts the thread that watches its memory, and the panic came from there. Both now return an error, so such a command exits with 1 and the system's reason, before it has done anything. That costs nothing.
`a_command_that_can_start_no_thread_fails_with_an_error`, in `cli/tests/binary/descriptors.rs`, was the expected failure.

A command whose threads run out later, inside a library, can still abort. That is a crash like any other, after which its job id tells the outcome.
