# A table's metadata could kill every worker

An independent review of robustness found this, and the bugs in [the leader](bug-new-schemas-freeze-the-leader.md). It is a sibling of C2 and C7.

## How it showed

`attach` of each of these killed both workers of a cluster, since the leader asks the next worker when one is lost:

- An Iceberg manifest list of about 150 bytes, whose Avro record contains itself, overflowed the stack. One whose record doubles at each of 30 levels used up the 3 GB that it was allowed.
- A Delta commit with an `add` whose path is 100,000 nested arrays, and a checkpoint with 20,000 nested groups, overflowed the stack.
- A glob of 99 nested `a{*,b` was a panic. The fix of another bug had meanwhile made that an error, and it now has a test.

Others took a worker of 16 MiB far past its bound: an Avro block that inflates (833 MiB), an array of nulls (1,318), a `_last_checkpoint` (1,006), a checkpoint in JSON (274), a `.crc` file (239),
and an action that is spread over many lines (244).

## The cause

Data files go through our own bounded reader, but metadata went to `apache_avro` and `delta_kernel`, which trust it. Only commits were sized up, and by lines, which mean nothing to the kernel.
The kernel also decodes on threads of its own, where a panic ends the process. And a listing never became a suspect, so nothing kept it from the next worker.

## The fix

- **Avro is walked before the crate gets it** (`storage/iceberg/avro.rs`), a block at a time. That bounds the depth, the inflated size, the decoded size and the values for each byte.
- **The kernel gets only what has been looked at** (`storage/delta/guards.rs`, `verified.rs`). All JSON is gauged for depth and size as it streams. A checkpoint's footer is replaced by the safe copy
  that data files use, and its pages' stated sizes are checked. A panic on the kernel's threads is handed to the caller.
- **A table is a suspect** once a worker is lost while it lists it or prepares to write it. The next worker reads its metadata in a child process first.
- A catalog's answers have the same limit on parsed JSON as a metadata file.

## The tests

`cli/tests/binary/hostile_tables.rs`, `the_log_of_a_table_that_is_read_or_written_does_not_kill_one_worker_after_another`, `every_codec_is_inflated_only_as_far_as_memory_allows` and
`a_glob_that_is_too_deep_to_compile_is_refused`. No input is known that makes the kernel panic on its own threads, so that part is untested.

## What is still open

The kernel's Parquet reader inflates a gzip page to its end, whatever size the page states, and expands a list of any length that repeats one long value. Such checkpoints took a worker of 16 MiB to 194 and to 627 MiB.
Larger ones could kill it, after which the table is a suspect.
To bound that, checkpoints would have to go through our own reader. `a_page_of_a_checkpoint_that_understates_its_size_does_not_fill_a_worker` is expected to fail.

Only read: a log that turns fatal while a join into its table runs is not tried in a child process before the commit. And eight manifests are open at once, each with its own limit.

## What it cost

Avro blocks are inflated twice, and every byte of a log's JSON is looked at once more. Neither was timed. A table is listed twice after a worker was lost while it listed it.
Metadata beyond the new [limits](../docs/limits.md) is refused, where it used to be read beyond the bound. No format or message changed.

## The attempt to break it

Not yet made.
