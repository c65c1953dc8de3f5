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
  that data files use, and so are its pages, as the last section says. A panic on the kernel's threads is handed to the caller.
- **A table is a suspect** once a worker is lost while it lists it or prepares to write it. The next worker reads its metadata in a child process first.
- A catalog's answers have the same limit on parsed JSON as a metadata file.

## The tests

`cli/tests/binary/hostile_tables.rs`, `the_log_of_a_table_that_is_read_or_written_does_not_kill_one_worker_after_another`, `every_codec_is_inflated_only_as_far_as_memory_allows` and
`a_glob_that_is_too_deep_to_compile_is_refused`. No input is known that makes the kernel panic on its own threads, so that part is untested.

## Schemas, dictionaries and many tables at once

The first fix left a known issue: the kernel parses a table's schema into several copies of a tree, which the limit on an action does not allow for. A later review found that the class was wider.
These are the peaks, in MiB, of a worker of 16 MiB that attaches one table, in a build for tests. An empty table takes 43 to 49, most of which is code.

| Table | Delta | Iceberg |
|---|--:|--:|
| 40,000 objects in one column's metadata | 238 | |
| 10,000 such objects, 35 levels down | 319 | |
| A struct with a name of 100 kB, and 10,000 or 3,000 members | 1,047 | 1,206 |
| 16,000 or 30,000 plain columns | 124 | 109 |
| 250,000 or 300,000 properties | 111 | 142 |
| A checkpoint with a dictionary of 35 MB, which was refused | 96 | |
| 30 attaches at once, of a checkpoint with a dictionary of 8 MB | 214 | |

The third grows with the product of its two sizes, so a file of a few megabytes could kill any worker. By reading, so could an Avro schema with a long namespace, and a `_last_checkpoint` of any length that is made of many small values.

- **A schema is sized up before its library parses it** (`storage/schema_size.rs`), by its columns, their names, their paths and their metadata. That holds wherever a Delta schema comes from: a commit, a checkpoint, a `.crc` file or a `_last_checkpoint`.
  The limit is a little above that on the columns of a join. Properties and Avro's namespaces are counted too.
- **A checkpoint's large dictionary is streamed** while its values are used in order, which is how pyarrow writes statistics. Those of 35 and of 200 MB are now read, at 62 and 60 MiB. One that is used out of order may take the list limit.
- **Tables take turns** on a worker (`storage/turns.rs`). The 30 attaches then peaked at 57 MiB. A table whose store is silent stops counting after 2 s, and waiting behind one that advances is progress.
- **By reading, an Iceberg table could also hold a worker's thread for I/O,** since all its schemas were sorted again for each of its partition fields. Fields now have an index, a spec may have 256 of them, and the pruning of manifests lets other tasks run.

The tests are `the_partition_fields_of_an_iceberg_table_are_looked_up_in_linear_time`, `a_costly_delta_schema_is_refused_before_it_is_parsed`, its twin for Iceberg, `the_notes_on_the_columns_of_a_delta_table_are_read_within_memory_or_refused`, which was the expected failure,
`a_large_dictionary_of_a_checkpoint_is_streamed_or_refused_within_memory` and `many_wide_tables_are_attached_at_once_within_memory`. Each fails on the old binary, the first only for the limit on fields, since it has no clock.

It costs the attach of a table that is too wide to be joined with that `--memory`, and of a checkpoint with 12 to 36 MiB of dictionaries in random order at 16 MiB. A third table waits for the listings of two others on its worker, and on a small worker a second does.
A folder or a store that hangs delays the tables elsewhere by 2 s, and each table that hangs delays its neighbours by as much. No format or message changed.

## Slow stores

A table whose store was silent for 2 s gave up its turn but kept its metadata, so [eight of them took a worker of 16 MiB to 146 MiB](#the-attack-on-rewritten-metadata-and-on-commits-in-turn). Silence was taken for proof that nothing was held.

Each request now states what it is about to fetch, inflate or parse (`storage/room.rs`). Small requests share an allowance, and any other needs one of the worker's one or two places, which it keeps until it has ended.
To wait for a place would let one dead store hold up every large table. So a holder that is silent while another waits is dropped with all that it holds, and the leader asks again, as after any failure of a store.
A request that finds no place is dropped too, and its repeat waits before it reads anything. A table's patience doubles with each silence, so a store that is only late still gets to the end. [limits.md](../docs/reference/limits.md) has the numbers.
Since turns no longer guard the memory alone, one now counts for at most 10 s, and a small table does not wait for the whole listing of a slow one.

`tables_whose_store_answers_late_are_not_all_held_at_once` and `a_table_in_a_slow_store_does_not_hold_up_another_for_its_whole_listing` were the expected failures. They now say how large their tables are.
So does `a_table_waits_with_steps_for_as_long_as_another_is_being_read`, which demands a wait of a minute only of a large table behind another, and one of 9 s of small ones.
The new tests are `large_tables_that_hang_give_way_to_a_sound_one_however_long_they_have_hung` and, on real processes, `large_iceberg_tables_that_hang_neither_fill_a_worker_nor_hold_up_another`. Without the fix, the worker of the latter took 93 MiB of the 80 that it may.
That test at first failed while its processes were stopped every few seconds. Each stop changed the leader, which asked anew, so a hung table's patience never ran out. Its silence is now carried over to its next request,
and the test of that is `they_also_do_if_every_request_is_made_anew_each_few_seconds`.

The cost is that a listing or a step of a commit may be done several times in a store that is late, and that a large table waits for 4 to 16 s behind one that hangs, where it waited for 2. No format or message changed.
In a trial by hand, one read of metadata in 25 took 6 s, under 18 appends and 18 attaches of three large Iceberg and three wide Delta tables. Requests gave way 44 times, each append committed once, and each attach had the right count of rows.
A worker passed its bound in that trial, as it did with no delays and before this fix, for [another reason](bug-new-wide-joins-at-once.md). [An independent review](#the-attack-on-giving-way) then attacked it.

## What is still open

A large table in a store that is slow but not silent holds up the other large ones on its worker. That is the known issue "Slow stores", and `nor_does_a_large_one_hold_up_another_large_one` is expected to fail.
Both do not fit in memory, and a listing cannot be put aside and resumed. By reading, a large table whose store is silent for over 16 s at a time is dropped again for as long as other large tables keep coming,
and the thread of a Delta log that has been dropped keeps its memory until its next read.

Delta tables just within the new limits were attached, joined with a filter and appended to, in seven shapes, at `--memory 16MiB`. A worker peaked at 76 MiB or less, but for one at 82, after which the limit on properties was lowered.
Those are builds for tests, of which 25 to 35 MiB are code, and no release build was measured.

Only read: looking for a lost commit or for its files takes no turn, and each new key of an Iceberg table's equality deletes is looked up in all its schemas, on a thread of the runtime.

Only read: a log that turns fatal while a join into its table runs is not tried in a child process before the commit. And eight manifests are open at once, each with its own limit.

## What it cost

Avro blocks are inflated twice, and every byte of a log's JSON is looked at once more. Neither was timed. A table is listed twice after a worker was lost while it listed it.
Metadata beyond the new [limits](../docs/reference/limits.md) is refused, where it used to be read beyond the bound. No format or message changed.

## The attempt to break it

An independent review first fixed what had been left open. The kernel's Parquet reader inflated a gzip page to its end, whatever size the page stated, and expanded a list of any length.
Such checkpoints had taken a worker of 16 MiB to 194 and to 627 MiB. **Arrow's reader now gets none of a checkpoint's own pages.** They are decoded as those of a data file are, and it is given small plain pages,
which are counted (`rows/src/input/plain_pages.rs`). If a batch grows too large, the file is read again in smaller ones, and one action that is too large is refused.

It then broke that too. **JSON inside a checkpoint's strings had no limit.** Statistics of 900,000 objects took a worker of 16 MiB to 634 MiB, and such a schema to 4,285. Those strings now have the limits of a commit's action,
and so has any that the kernel asks to have parsed. Both tables are refused, at a peak of 69 MiB. A smaller schema still passed the bound, until [schemas were sized up](#schemas-dictionaries-and-many-tables-at-once). No node died in any of these runs.

`a_page_of_a_checkpoint_that_understates_its_size_does_not_fill_a_worker` is now an ordinary test. The new ones are `an_action_of_a_checkpoint_is_read_within_memory_or_refused`, which fails without the fix,
and the one in `plain_pages.rs`. No test reaches the check on what the kernel asks to have parsed. The cost is that each value of a checkpoint is decoded twice, and that statistics no longer skip the row groups of a small one.
A large one is fetched in blocks of 256 KiB to 4 MiB. One attach of a checkpoint of 100,000 files took 2.8 s, where it took 2.6, and one with the parsed statistics of 1,200 columns peaked at 64 MiB, where it took 74.

A second review tried to break this reader, and found no wrong row. It joined 400 rewrites of two checkpoints of `deltalake` and two of Spark, with random codecs, page versions, encodings, and sizes of dictionaries, pages and row groups.
The rows matched those of `deltalake`, or for Spark's tables those of the earlier reader. Every value of 60 files with large pages, nulls, maps and nested lists matched Arrow's own reader.

It did find **sound checkpoints that were refused**. pyarrow puts 1,024 values in a page, so the statistics of 500 columns made a page that a worker of 64 MiB refused, though it could have streamed it.
A page may now be eight times as large, and the limit on what is held is unchanged. Three such tables are read at `--memory 16MiB`, with a peak of 63 MiB. The test is `a_checkpoint_whose_pages_are_larger_than_memory_is_streamed`,
and both of its tables were refused before. A dictionary was still held: ones of 35 and of 200 MB, of which the second is refused, took a join with no cluster to 95 and 90 MiB. That was not measured on a worker alone.

A third review gave workers of 16 MiB a checkpoint with 160 MB of statistics, written in 30 ways: six codecs, both versions of pages, plain, with a dictionary and in two delta encodings. Each `attach` found all 200 files, and no worker passed 63 MiB.

The first three tests above fail on a build from before the first fix. Those of Iceberg and of suspects get another exit code. That of Delta stops at its first case, and only because the message differs, so it did not show a crash there.
The changes to existing tests only add a case, or make helpers public.

Another review looked for ordinary tables that the new limits refuse, and found none among [the large tables](bug-c8-long-lists.md#the-attempt-to-break-it) that it read at `--memory 16MiB`,
or among 19 new random histories of Spark, `deltalake` and pyiceberg. It made no hostile file of its own.
On the new reader of checkpoints it ran ten more histories, and four checkpoints of 40,000 files (of `deltalake`, and of Spark: classic, in parts and with a sidecar), of which a later commit removed all but 500. Each gave the right rows.

### The attack on schemas, dictionaries and turns

**Ordinary Iceberg tables took a worker past its bound.** A table of 70 schemas was known to, and a long history turned out to do more. These are the peaks, in MiB, of a worker that attaches a table and then appends to it.

| Table | `--memory` | Bound | Before | After |
|---|--:|--:|--:|--:|
| 5,000 of Spark's snapshots | 16 | 80 | 107 | 59 |
| 9,000 of them | 16 | 80 | 145 | refused |
| 70 schemas of 500 columns | 16 | 80 | 99 | refused |
| 100 such schemas | 64 | 128 | 139 | 88 |

The whole file was parsed into a tree before the library saw it, and made into one again to be written. Now only one schema or spec at a time is a tree, and the library reads and writes the text.
A worker that is near its bound also gives back free pages and unused code before it reads a table's metadata, as it does for an oversized row. That lowered the peaks of Delta tables too: a filtered join of one with the parsed statistics of 1,200 columns went from 84 to 65.
The test is `an_iceberg_table_with_a_long_history_is_read_and_appended_to_within_memory_or_refused`. A property of 17 MB with an escape in it still took 91, so the text now counts once more, and that is a new case of `a_costly_iceberg_schema_is_refused_before_it_is_parsed`.

The cost is a [lower limit](../docs/reference/limits.md) on workers of less than about 80 MiB, and the refusal of a file that has the same key twice. The keys of a metadata file that lazyjoin writes are no longer sorted.

**Tables that hung held up sound ones for long.** With 24 attaches of twelve Iceberg tables in a dead folder, a sound attach waited for 47 s, and so did a join of plain files, whose output needlessly took a turn. The next turn now goes to the table whose URL is
farthest from the silent ones, and such an output takes none. The same two then took 1.0 and 1.3 s. By reading, a pause of the worker also counted as the silence of a store, and let a second table in. The tests are `so_do_any_number_of_tables_in_a_folder_that_hangs` and
`a_pause_of_the_worker_is_not_taken_for_the_silence_of_a_store`. A table that was slow but not silent still made the others on a small worker wait for its whole listing.

**Commits took no turn.** Eight joins at once, each into its own table, took a worker of 16 MiB to 189 MiB with Iceberg tables of 5,800 snapshots, and to 81 with Delta tables of 1,500 columns. Inspecting and publishing now take turns too,
and the same runs peaked at 65 and 62. The test is `every_step_of_a_write_takes_a_turn_unless_it_writes_plain_files`. The cost is that a commit waits for the listings and commits ahead of it on its worker, and they for it.
A store that paused for over 2 s still let a second table in, and the two together could pass the bound. [A later review](#the-attack-on-rewritten-metadata-and-on-commits-in-turn) measured it.

**The streamed dictionaries gave no wrong row.** Thirty-five checkpoints had dictionaries of up to 30 MB, of statistics or of partition values, with repeats and nulls, in six codecs and both versions of pages. Thirty-one filtered joins matched `deltalake`.
The other four, which were of the largest size and repeated three values in ten, were refused as documented. Tables of 1,700 to 20,000 columns, from `deltalake` and pyiceberg, were joined or refused just as before these limits.
Twenty-two hand-made Iceberg files, with deep nesting, repeated keys and the wrong kinds of values, stopped no worker.

The tests of memory were run ten times on a machine with a load of about 90, and ten times while all their processes were stopped for up to 2.5 s about every 8 s. No worker passed 61 MiB of the 80 that they allow, and that of
`a_large_checkpoint_and_long_commits_give_each_live_file_once_within_memory` did not pass 58. The former expected failure now demands both the refusal and the bound, so it is stricter.

### The attack on rewritten metadata and on commits in turn

**A commit lost nothing that Iceberg defines.** An independent review appended to four tables of pyiceberg in folders and replaced four, of versions 1 and 2, with and without gzip. They had tags, branches with retention, statistics, partition statistics,
several schemas, specs and sort orders, integers up to 2^63 - 1, and quotes, control characters and emoji in names and values. Every such value was kept exactly, no key was written twice, and pyiceberg read the right rows, and the right count from each earlier snapshot.
Keys that the format does not define are dropped, as are nulls and an empty `identifier-field-ids`, and the list of snapshots is written in no particular order. The binary from before the change gave the same differences. Version 3 and catalogs were not tried. [A later look](bug-new-a-commit-rewrites-iceberg-metadata.md) at version 3 found three faults, and sorted the snapshots.

**No deadlock or wrong report was found.** By reading, no request takes a turn while it holds one. With no cluster, a Delta and an Iceberg table were each joined with themselves and replaced. On one worker of 16 MiB, ten appends to two tables that they also read ran
beside sixteen attaches, and each committed once. Two joins with a stall timeout of 3 s ran beside six loops of attaches from a store that took 1.2 s to answer. Both committed and said so, after 23 s, of which the commit took 8.
Only read: while one table is silent, its neighbours are passed over for as long as tables that are farther from it keep waiting.

**A store that answers late takes a worker past its bound.** Eight Iceberg tables of 5,000 snapshots were attached at once on one worker of 16 MiB, whose bound is 80. All were attached in each run.

| The store sends a manifest list after | Peak, in MiB |
|---|--:|
| 0 s | 57 |
| 3 s | 65 |
| 15 s | 146 |

A table kept its parsed metadata while it waited, and every 2 s another began. That [has since been fixed](#slow-stores).

### The attack on giving way

**Healthy jobs failed as stuck.** The leader counts repeated work as progress only three times over, and a table that is 20 s late is dropped three times on each worker that is asked.
Large Delta tables were attached at once on workers of 16 MiB, from a store that was late with one read of each listing. The stall timeout was the default, of 120 s.

| Tables | Workers | Late by | Before this review | After it |
|--:|--:|--:|---|---|
| 2 | 3 | 20 s | All attached, in 26 s | |
| 8 | 1 | 20 s | All attached, in 391 s | |
| 8 | 3 | 20 s | Two failed | All attached, in 292 s |
| 16 | 3 | 10 s | Three failed | All attached, in 258 s |
| 16 | 6 | 20 s | | All attached, in 555 s |

The work of a request that its worker has dropped now counts as new when it is done again (`leader/src/jobs/answering.rs`). That holds six times for each live worker, and at most 48 times, so that dead tables cannot keep each other's jobs alive.
The test is `work_that_a_worker_drops_for_lack_of_room_is_progress_again_but_not_for_ever`, which fails without the fix. No message changed its shape.

**The cost in time is large where many large tables are late at once.** Each is dropped in turn before any is let finish, and the third row took 27 s before requests were counted at all. Dead tables also fail later:
three on two workers all failed within 613 s, where they had within 307. The mechanism stays, since the old bug passed a promised bound on memory by any amount, and this one costs time.
By reading, a dry run has 7 s for its look at the output, so it can fail as stuck if that is a large table and another one hangs.

A further review asked whether a doomed job still fails in time. It always fails, since each request has only so many excuses, and an excuse alone restarts no timer. But each new try does, so the job can last about 50 tries,
where the documents still said that work which is thrown away is no progress. In the scripted test, with two workers and a stall timeout of a minute, it fails after nine minutes instead of three. No such job was run on real processes.
The leader cannot tell a table that hangs from one that is late until it has been left to wait, and to undo the change would fail healthy jobs again. So this is now part of the known issue A7, and that test is expected to fail for it.

**No commit went wrong.** Five runs each appended twelve joins at once to four large tables in S3, three runs to Delta and two to Iceberg, on one or two workers of 16 MiB. Four in five writes of a commit were held for 5 to 14 s, half of them after they had landed.
Requests gave way 240 times. All 60 joins exited with 0, each table had exactly their rows in exactly three new versions, and no worker passed its bound. Catalogs were not tried. By reading, a publication that gives way is repeated as one
that lost its worker is. It then counts as a request that went unanswered, so a job that later cannot go on in a catalog's table may end as unknown instead of as failed.

One Delta commit was also dropped at each of 15 requests that follow its write, up to the upload of its checkpoint. No checkpoint was cut short, and `deltalake` read the right rows each time. The checkpoint is mostly left out, with no warning, as [delta.md](../docs/reference/delta.md) now says.

**The changed tests are sound.** `a_table_waits_with_steps_for_as_long_as_another_is_being_read` demanded a minute's wait in order to bound memory. It still demands that, with as many steps, of large tables. For small ones that wait was the bug, and the allowance now bounds them,
which `tables_whose_store_answers_late_are_not_all_held_at_once` checks. That test demands of large tables what it did as an expected failure. The other former expected failure allows 20 s where it allowed 200, and its fourth case is still expected to fail.
