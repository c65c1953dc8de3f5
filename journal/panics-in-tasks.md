# A panic in a task fails its job

## The problem

In B50, one join aborted five of five workers, and an export of another table then failed too. Any panic aborted its process, on the theory that the cluster recovers from a crash.
It does so by giving the task to the next worker. But a panic in the work on rows follows from the rows and the plan, so the next worker meets it too.

[Suspects](../docs/reference/limits.md) bound that for reads of files, by trying them in a child process after a first death. They do not cover joins or merges, and workers that read at the same moment all die before any suspicion is logged.

## The options

| Option | Verdict |
|---|---|
| The leader fails a job after so many deaths | It cannot tell a bug from a lost rack, and all workers have tasks at once, so all still die. |
| The panic hook tells the leader, and then aborts | The same: the job fails, but so does every worker that had begun. |
| Every task runs in a child process | It also covers stack overflows, but blocks and runs would cross a process boundary. |
| **Catch the panic where a pool runs a job's work** | Chosen. It costs nothing until there is a panic. |

Only the last was built. `worker/src/bugs.rs` wraps scans, samples, lookups, joins, the encoding of blocks, Bloom filters and merges.

## What a panic may leave half changed

- **The thread's own buffers and flags.** The thread ends after that piece of work, and the pool starts another.
- **Whatever a lock guards.** Locks used to ignore poison, since the process was ending anyway. A poisoned lock now panics in its turn. Inside a task that fails the job, and anywhere else it aborts the worker as before.
- **Memory and scratch.** Their reservations are released as the stack unwinds.

A panic anywhere else, such as in the dispatcher or a sieve's builder, still aborts the process.

## The test, and the cost

`a_panic_fails_its_job_and_the_next_work_gets_a_new_thread`, beside the code. Before the cause of B50 was fixed, its join exited with 1 and the panic's message, all five workers lived, and the export succeeded.
`Failure` has a new stored variant, `Bug`.
A panic that is not deterministic, as from a flipped bit in memory, now fails the job where it used to cost one worker.
