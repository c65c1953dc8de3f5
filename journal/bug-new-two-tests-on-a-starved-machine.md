# Two tests failed on a machine with ten times more work than it has cores

These failures are new, and have no number. **Their causes are not confirmed, and nothing was changed for them.** Neither test has been seen to fail on a quiet machine.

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
