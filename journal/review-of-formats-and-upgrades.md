# A review of the stored formats, upgrades and the control plane

The reviewer is a model that wrote none of the changes since d6c88c6. It read them, and ran the released binaries against this build.

## Random histories

A one-off script drew each history from a seed: loads, attaches with one or two copies, joins of all six kinds with filters and keys of text, decimals and times, replacements, drops,
retirements, revoked keys, killed nodes, and results in Delta and Iceberg. It had four workers, and one or three coordinators. After the upgrade, DuckDB checked every table against its own joins, and every job id was repeated.
Four more operations followed, then the loss of every coordinator's disk, `recover`, and the same checks.

| Histories that ran to the end | Count |
|---|--:|
| From 0.1; from d6c88c6; from 0.1 through d6c88c6 | 11; 23; 12 |
| Stopped by SIGKILL; with two joins just submitted | 26; 32 |
| One coordinator with an empty disk; with an older one | 8; 13 |
| A worker that missed a drop, and returned late | 23 |
| Coordinators killed four times, each within 0.4 s of starting on the old folders | 24 |
| Tables checked; job ids repeated | 679; 519 |

No table, drop, key or job id differed, and no upgrade needed `recover`. Two more histories ended at the last `recover`, with exit code 3: it waited for a worker that was retired after the newest manifest, as the manual says.
Twelve earlier seeds are not counted. They found the first fault below, the repeats of 0.1's Delta jobs that were called lost, which was fixed meanwhile, and mistakes in the script. The tables had at most a few thousand rows, so no log reached a snapshot.

## Faults

| Fault | How it was found | Fix |
|---|---|---|
| A new Iceberg table got `binary` for DuckDB's text, and refused its dates. Also in d6c88c6. | The histories, by chance. pyarrow writes logical types, and DuckDB only converted types for these. | The table's types come from the same normalised logical type as everything else. |
| A `CHAR` in a table that 0.1 had attached or loaded was not padded. | Spark's files were attached by each release, and joined beside a fresh attach. | The join is refused, as for a collation or an interval. |
| A join on `a IS NOT DISTINCT FROM a` that ran across the upgrade published a table whose keys read as null. | Its plan had two key columns, and the new workers wrote one. | Workers compare the columns of a join that comes from an earlier epoch with its plan. |

0.1 kept none of Spark's metadata in a schema, and the coordinators that migrate it have no files to read. Padding each file by its own footer would fix keys of one length, and break `k = 'ab'` and keys of two lengths, which are bound from the schema.
Describing the files again would avoid the refusal, but needs a command that changes a published table. It was not built. d6c88c6 kept the metadata, and its tables with `CHAR` or merged variants gave the same rows as fresh ones.

The wrong guess was that a half-done join of d6c88c6 would mix padded and bare segments. Three joins of 1.5 million rows were killed midway, with a `CHAR` key, a `CHAR` payload and a default.
In each, the second scan of a split differed from the first, the join was redone, and its result equalled a fresh one. A plan's list of files is not checked in that way, so a running join still skips the partitions that the old release ruled out.

## By reading

- **Commands.** Every variant has the same witnessing, waiting and size as in d6c88c6. One verdict changed, against the rule in the manual: `Settle` now applies to a failed job. It is logged only for a commit that a table shows, so a replay can only report what is true.
- **Sizes.** A batch always takes its first command, so the lower cap cannot stall the log. A command that fitted is refused only if its compressed form is the larger one, which took noise. Commands of that size were not run.
- **Records of drops.** A receipt names a witnessed sequence, which no new epoch loses without a recovery. No way to forget a drop was found, and none to stop a cluster in which no coordinator runs twice.
- **Assumptions.** One hides a limit of this design, and not of any system. A promise from the vouchers would keep a standby from [losing a commit of its original](a-coordinator-that-runs-twice.md#the-commit-that-the-standby-lacks),
  and the stop for `recover` holds only while the coordinator that began the epoch leads. It is now a known issue.
- **Tests.** The digests of messages, the incompressible blobs and the `long_lists` fixtures are as strict or stricter. The steps that `table_formats` lost are in `table_marks`, except for a table converted in place, which is an assumption.
  The fuzzing of `Batch` and `Catalog` is weaker in one way: MessagePack can claim only 4 GiB, which may be reserved without a failure, and the test measures no memory. Those bytes have passed a checksum.
  The case of a coordinator that ran on now lets its workers answer, so it no longer covers old answers before that.
