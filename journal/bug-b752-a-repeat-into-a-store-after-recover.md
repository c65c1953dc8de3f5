# B752: after `recover`, the repeat of a write to Delta or Iceberg advises a new id

**Found by** a model that tested the release binary.

**How it showed.** An append had committed, and its input then gained a row. After a recovery its repeat exited with 2, said that the job had "other arguments or files", and advised another `--job-id`, which would append twice. With no recovery it exits with 0 and a warning, as the guarantees say.

**Cause,** by reading. No manifest tells of a job into a store, so the repeat is a new job that looks in its table with the present digests of its inputs. `Receipt::commit_of` and `Receipt::repeated_by` cannot tell other inputs from other arguments.

It is open.
