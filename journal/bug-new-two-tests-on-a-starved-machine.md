# Two tests failed on a machine with ten times more work than it has cores

Both faults were in the tests. [The experiments](#the-causes) were made a week after the failures. Neither test has been seen to fail on a quiet machine.

## How they showed

Up to six runs of the suite `binary` went side by side with many audits and a build, on 32 cores, at a load of 260 to 350. The suite then took 24 minutes.

- `real_coordinators_run_repeated_joins_on_a_hundred_modelled_workers_through_a_failover` failed in two of four runs of `4ce06fc8`. A job failed with an explicit error after 120 s without progress, since all of the modelled workers were silent in one run, and 20 in the other.
  The other 561 tests passed in all four runs.
- `the_demo_checks_its_results_and_leaves_nothing` failed in both runs of `4b0c509f`, which met the peak of the load. It passed in the four runs of `4ce06fc8`.

## What was tried

In a process of its own, the first test passed ten runs of ten: three at that load, four with stalls of up to 10 s, and three on a part of one core.
Its modelled workers are threads of the suite's process, which grows to over 2 GB and forks for every command of every test. We infer that they were starved there, so that the coordinators were right to call them silent.
The coordinators' logs of the failed runs were not kept, so a fault of theirs is not ruled out. A test program of its own for the modelled workers is the next thing to try.

The demo passed alone on `4b0c509f` in 55 s, at a third of that load. Its failed runs had not printed their messages when this was written. We infer that it ran out of time.

## The causes

**The modelled workers were stalled by their own process.** The first guess was that a modelled worker does not come back once the leader has declared it down, since it has none of a real worker's timeouts.
That was wrong: stopping all of them for 16 s, at four different moments, gave four exact joins.

The second guess was the forks. The testbed starts each node and command with a hook before `exec`, so the standard library really forks, and the kernel holds the lock on the parent's address space while it copies the page tables.
Every other thread then waits at its next page fault, and after a fork each first write to a page is a fault. We ran the test on two cores, beside 30 threads that fork for 200 s from 2 GB of memory.

| The forking threads are | The test took |
|---|--:|
| in another process, on the same two cores | 40 s |
| in the test's process | 223 s, ending 23 s after the last fork; a first run was stopped at 260 s |

So the same load costs little from outside, and stops the modelled workers almost wholly from inside. Neither run gave the very error of the suite, so the match is in the stall and not in the message.
The test is now a program of its own, `cli/tests/stand_ins.rs`, and is otherwise unchanged.

**The demo ran out of time.** Its test gave the 180 s of one command to the whole demo, which generates data and then starts three clusters, joins on each and checks each result.
On a ninth of one core, which is what a load of 300 leaves a thread on 32 cores, the demo was right and took 181 s. No step took over 60 s. The test now waits for each join in turn, and checks the same output.

Forks cost the rest of the suite too. Its process had 1.4 GB after five minutes, and then spent three quarters of a core in the kernel, copying page tables and taking the faults that follow.
Calling `malloc_trim` at the start of each test left 1.1 GB and about the same time in the kernel, so it was taken out again. A process for each test would end this, and has not been tried.

**Three processes died that day, and their names, exit statuses and logs were not kept.** So their cause cannot be shown, but we have since seen one way in which it happens.
A worker of a Rust test exited with "Address already in use" at `127.235.176.1:7400`, while `testing/cases` ran beside it. The testbed reserves a block of loopback addresses by listening on its first one.
The cases drew theirs from the same range, with the same port, and knew nothing of that reservation.
The two now have separate ranges, and the cases reserve theirs against each other. A failed test also prints the exit status and the log of any node that has ended by itself.
