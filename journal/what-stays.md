# What stays of the work after 0.1

The work that followed release 0.1 was stopped before it was released. A part stays if a real client can use it from end to end, and is otherwise withdrawn.
An independent review decided this once, on the code of commit f34bb84. **Nothing is withdrawn.** All of these runs were on one machine.

| Part | What was run | What was not |
|---|---|---|
| Delta | A partitioned table with deleted rows, written by `deltalake`, was joined into a new table. `deltalake` read DuckDB's rows from it. The [outside audit](../testing/audit/README.md) appended and replaced under faults. | An object store, which `./test` covers |
| Iceberg | A table with deleted rows, written by pyiceberg, was joined with a Delta table into a new Iceberg table. pyiceberg read DuckDB's rows from it. The audit wrote such tables too. | A REST catalog, which `./test` covers |
| The disk path and the scheduler | They have no switch, so every join of the audit used them. | Any timing |
| Spark | `spark/test 4.1.4 delta` built the jar, and its six tests passed on a real Spark. | The rest of `spark/test` |
| Ray | The five tests of `python/tests/test_ray.py` passed on a real Ray. | Separate machines |
| Helm | Helm rendered the chart in both modes, the objects passed the schemas, and the pods' own commands formed a cluster and ran a join. | `testing/kubernetes/run`, so the only evidence from real kubelets is [the earlier trial](hosted-clusters.md#kubernetes-one-indexed-job) |

Several parts missed their aims for speed, which is no reason to remove them: [the disk path](disks.md#what-is-left), [joins in S3](s3-waves.md#results) and [the Spark plugin](benchmarks-of-release-0-1.md#the-spark-plugin).

## Claims that went beyond the measurements

The figures in the README and in the pages on these parts were held against the journal. These were corrected.

- The README's chart is of release 0.1. Its text did not say that, nor that Spark's times include a second copy that was computed, nor that Spark was short of processors.
- `racks.md` gave only the better of two projections.
- `sizing.md` said that the projection matches real runs. It was within 15% of all but one.
- `spark.md` did not say that the plugin has run on one machine only, and was never timed against plain Spark.
