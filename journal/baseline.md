# The baseline

The tag `baseline` is commit `a3ff25973f3c`, the first that does the nightly join from start to finish.
Later versions are measured against it.

These runs had a 32-core AMD EPYC virtual machine to themselves. The size is the standard one: 20 workers at 100 Mbit/s,
256 MB and `--memory 64MiB` each. Keys are Zipf. The input is 5.13 GB, and the reference result 4.53 GB in 117 million rows.
Every result matched DuckDB's.

```sh
testbed night calm slow-in --runs 1 --seed 1     # and seeds 2 and 3
testbed night slow-in --placement even --runs 1 --seed 1 --calm-seconds 36.367
```

Pairs are the median and the worst of three runs.

| Night | Seconds | Limit | Over the limit | Over calm | Peak worker MiB | CPU seconds | Link MB |
|---|---|---|---|---|---|---|---|
| `calm`, `lazy` | 37.5 / 37.9 | 38.6 | 0.97 / 0.98 | | 87.6 | 666 / 669 | 7,737 / 7,748 |
| `slow-in`, `lazy` | 38.5 / 39.8 | 40.5 | 0.95 / 0.98 | 1.06 / 1.06 | 93.5 | 677 / 707 | 7,721 / 7,729 |
| `slow-in`, `even`, one run | 300.9 | 40.4 | 7.44 | 8.27 | 85.6 | 608 | 7,683 |

The first bars are met: `slow-in` within 1.5 times calm under `lazy` and at least 5 times under `even`, calm within twice
the limit, and memory within 128 MiB. No coordinator passed 27 MiB.

| Seed | `calm` seconds | `slow-in` seconds | `calm` CPU seconds | DuckDB's CPU seconds |
|---|---|---|---|---|
| 1 | 36.37 | 38.45 | 618 | 917 |
| 2 | 37.48 | 39.81 | 669 | 640 |
| 3 | 37.86 | 38.49 | 666 | 575 |

## Reading them

Beating the limit does not mean that the links were full. The limit counts 9.66 GB, and the engine sent 7.74 GB, which is
31 s at line rate. Its result, at 4.08 GB, is 0.90 of the reference. Uniform keys were not run here, and will be harder.

DuckDB's CPU time ranged from 575 to 917 s on data of one size, so the engine's 0.67 to 1.16 times that says more about
DuckDB's run than about the engine's. Compare CPU seconds directly.

Workers wrote 3.0 to 3.1 bytes to disk for each input byte, and read almost none back: the machine's page cache held them.

## A defect in this commit

It can leave out a column's dictionary page, and DuckDB then refuses the file. None of the runs above hit that, but a later
`slow-both` run and one at full speed did. `5a5cffc` mends it. Use the tag for timing only.
