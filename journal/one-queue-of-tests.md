# One queue of tests

## The problem

`.ci/run` took 35 minutes at c19fc0fc. Its phases ran in series: clippy, the build, 68 test programs one after another, and only then Spark, the cases and Python.
The bars were 18 minutes in 20 GB, and 60 s for `./test --quick` after one changed line in the leader.

## What was measured

The old script ran with time stamps, and a sampler added up the processor time of each test's tree of processes once a second. The sampler misses each test's last second.
The machine had 32 cores and a load of 100 to 230 from other work, so only the processor times mean much. The run was stopped near the end of the end-to-end tests.

| Part | Tests | Sum of wall times | Processor time | Cores for each test |
|---|--:|--:|--:|--:|
| End-to-end | 982 | 20,333 s | 6,055 s | 0.3 |
| The chaos runs, as one program | 11 | 200 s | 933 s | 0.4 |
| The simulator (in the new queue) | 95 | 174 s for all | 1,146 s | all that are idle |
| Two files of the Spark plugin's tests (in the new queue) | 2 | 182 s | 116 s | 0.6 |

So the cluster tests mostly wait, and the simulator only computes, and the two never ran together. The three longest end-to-end tests took 170 to 227 s, and started nearly last because their module is called `trials`.

## The design

nextest runs every test in a process of its own, from one queue. `.config/nextest.toml` gives weights in quarters of a core, since a whole core is too coarse for tests that use a third of one.
An ordinary end-to-end test weighs three quarters, so 42 run at once on 32 cores, where 25 did. That allows for twice the measured use, because a test on a quiet machine does the same work in less time.

| Question | Chosen | Not chosen |
|---|---|---|
| The simulator's sweeps, which start a thread for each core | They start first, weigh almost nothing, and run at `nice` 19. They read no clock, so they can live on what the clusters leave. | Weighing each as the whole machine would drain the queue before every one of them. |
| Spark and Python | Each file is a Rust test that calls the script, so it has a weight and a place in the summary. | Beside the queue, they would need cores set aside for the whole run. |
| Clippy | In a folder of its own, beside the build, with unoptimized macros and build scripts. | In the build's folder it waits for Cargo's lock. Beside the tests, a lint would fail late. |
| Installing nextest | `cargo install --debug`: 4.7 processor minutes, beside the build. It needs nothing but Cargo. | conda-forge needs micromamba, and PyPI's copy is not its makers'. |
| Python packages | pip reads the testbed's lists of requirements during the build. | The testbed's own installer runs only once it has been built, and took 50 s. It still runs, and finds them there. |

`spark/test` held one lock for its whole run, so its files could not be separate tests. It now builds the jar only when the binary or the sources have changed, and tests share a second lock.

## What it costs

- A fixture that a program's tests shared is now made in each test's process.
- The end-to-end tests are a package of their own, so they compile beside the binary and not after it. But Cargo cannot be told that they need that binary, and `cargo test -p lazyjoin-end-to-end` runs an old one.
  A second copy of the binary in that package would have had another name, which its messages show. Calling Cargo from each of a thousand tests would queue them on its lock. So the binary's crate keeps one test in a program of the same name, and `cargo test --test binary` builds both.
- `--quick` names its packages, so a few dependencies get other features and are built a second time, once. It still needs 505 of the 531 outside packages, because the simulator's rehearsal uses the client. It lints only the crates that it tests.
- The `nice` wrapper is an experimental feature of nextest, whose version is pinned.

## What is not known

The new script was not timed as a whole when this was written, and nor were `--quick` and the disk, since no quiet machine was free.
The simulator alone needs 36 s of 32 cores, and its seeds were not cut. With the rebuild of the leader and the simulator, `--quick` probably takes more than 60 s.

## The first whole runs

| Run | Build | Queue | In all | Disk |
|---|--:|--:|--:|--:|
| A fresh clone, with another test run beside its build and two builds beside its queue | 556 s | 865 s | 24 min | 16 GB |

That run used 416 CPU minutes, or 13 minutes of all 32 cores. So the bar of 18 minutes needs less work, and not only a better order.

`a_delta_commit_that_is_larger_than_the_memory_is_read_within_it` passed its limit of 180 s in both runs. Its log names 10,000 files that do not exist, and since B208's fix each costs a HEAD and a GET.
The test's S3 server is one thread of Python, which needs 120 s for those on an idle machine. The test is unchanged, and now runs first with only its neighbour beside it, which adds two minutes.
An attach that stamped files from a listing would save those, and one request for each file of a real table too.

On a quiet machine, one release build of the binary alone took 66 CPU minutes, against 104 for c19fc0fc.

## The two long lists no longer run alone

With them alone at the head of the queue, a quiet machine took 1,169 s for all of `.ci/run`, and the bar is 1,080. We timed 1,000 requests for absent files, from 32 threads, on a busy machine:

| The stand-in for S3 | Its CPU, in ms a request |
|---|--:|
| As it was | 3.5 |
| With `gc.freeze()` | 3.8 |
| Pinned to one core | 1.7 |
| **Answering a plain absent file itself, without moto** | 1.8 |
| Both | 0.7 |

Our guess was that moto's wording of the error was nearly all of it. That is 1.3 ms. About as much goes to handing Python's lock from core to core.
Pinning was not taken, since it would change the timing of every test of S3, and two servers could draw the same core. The tests and their limits are unchanged, and each now weighs four cores.
At a load of over 200, the longer one took 187 s with its set-up, and passed. So it still has little to spare on a busy machine.

Three fresh runs followed, all beside other work, and the first two took 31 and 30 minutes in 17 GB. **Whether a quiet machine now meets the bar was not measured,** and nor was `--quick`.
The leader still imports `rows`. It resolves joins and unifies schemas with it in twelve files, so that dependency is real, and cutting it means splitting that crate.
