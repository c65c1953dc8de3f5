# What a build costs, and the dependencies that were false

## The problem

A release build took 122 processor minutes at c19fc0fc, though the manual said 50. The bar was 80, with no slower product.
The figures below come from sampling each `rustc` once a second on a machine with a load of 30 to 230, so they are rough.

## Where it went, and what each change gains

| Change | Before | After | Measured in |
|---|--:|--:|---|
| `datafusion-physical-plan`, which nothing used, is gone | 277 s | 0 | test build |
| Arrow 58 and Parquet 58 are not optimized: for example `parquet` | 127 s | 16 s | test build |
| `datafusion-functions-nested` is not optimized | 131 s | 10 s | test build |
| DataFusion's optimizer, expressions and planner at level 1, in test builds only | 880 s | 329 s | test build |
| Both versions of sqlparser at level 1, in test builds only | 363 s | 277 s | test build |
| The same three DataFusion crates in one codegen unit each, at level 3 | 880 s (test build) | 301 s | release |
| `lazyjoin-worker` in 4 units, not 16 | 343 s | 240 s | release |
| The binary's own crate in 4 units | 543 s | 452 s | release |

Each codegen unit gets its own copy of the generic code that it inlines, and a SQL tree's `Clone` and `Drop` are large. That was the largest single cost, and no review had guessed it.

**The whole workspace now takes 89.7 processor minutes, in one run.** The programs for testing are about 4 of those, and the new gateway's libraries are included. **The bar of 80 is missed.**
Our own crates are 37 of the minutes. A build with one unit for those too was stopped unfinished, to free the machine. It would leave the binary's crate on one core for several minutes at the end.

The binary shrank from 174 to 135 MB. Its speed was compared with c19fc0fc's in 13 alternating runs with no cluster, on 256 MB with Zipf keys, in seconds of user time:

| | c19fc0fc | Now |
|---|--:|--:|
| A join: median (range) | 6.14 (5.88 to 6.76) | 6.21 (5.65 to 6.58) |
| A join with a filter and aggregates | 6.65 (6.10 to 7.30) | 6.61 (5.80 to 7.25) |

The busy machine would hide a difference of a few percent.

An unoptimized crate can lend its copies of generic functions to the crates above it. `nm` showed seven such uses in our libraries, outside `rows` and `predicate`: growing a vector or a map, one sort in the simulator, and the seeding of a hasher. `iceberg` has 346, which were not examined, and Iceberg's metadata was not timed.

## One version of each library: not possible

- `iceberg` 0.11 needs Arrow and Parquet 58, and has no feature to leave them out. `delta_kernel` offers 59 or 60. We use only `iceberg`'s metadata and its transforms of single values, so its Arrow is built but not optimized.
- DataFusion 56 needs sqlparser 0.63. Our own parser is 0.64, whose DuckDB dialect adds nested comments, `~~` and materialized `WITH`, so going back would change what users may write.
- Turning off `datafusion-functions`' unused features gains nothing, since `datafusion-sql` turns them on again through `datafusion-functions-nested`.
- `build-override` does not reach macros, because `package."*"` overrides it. The costly ones are named instead; `bon-macros` alone took 86 s.

## The false dependencies

| Dependency | Now |
|---|---|
| The binary linked the testbed, for `demo` | The cluster, its links and the generated tables are the crate `sandbox`. The testbed is built on it. The linker already dropped the rest, so the gain is a clear border, and a change to the checker or to Spark's rig no longer rebuilds the binary. |
| The simulator imported `worker` | `budget` has the pure parts that it needs. |
| Five crates' tests built the testbed for `known_issue` | `asserts` has it, and depends on nothing. |
| The leader imports `rows` | **It stays, and is not false.** The leader checks a join with `ResolvedJoin`, which binds expressions with `predicate` and imports seven other modules of `rows`. A crate of schemas would still need DataFusion. |

## The scheduler's layers

Seventeen files imported each other in one cycle, for two reasons. Formulas lived in high modules: they are now in `costs` and `cells`. And four parts that `JoinState` owns took the whole `JoinState` as an argument.
`local_hot` and the racks' groups now take the few parts that they read. The forecast, the ranges and the twins read nearly everything, so their data stays below `state` and their decisions moved above it, into `measuring`, `offers`, `twins` and `uplinks`. That makes their fields visible in the crate.

The guard had a hole: a name that the crate's root exports again, such as `crate::Fleet`, has no layer. The leader's test of cycles closes it there by chance. The shared guard now refuses any import from the root.
Inside `fleet/`, `plan/`, `resources/` and `senders/`, files still import their parent, whose type or constants they use. So the scheduler is held to the layers, and not to the leader's stricter rule of no cycle of files.
