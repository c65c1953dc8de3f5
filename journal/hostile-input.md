# Files and requests that attack a node

## The problem

A 40 kB file whose footer nested groups 5,000 deep overflowed the stack of the worker that read it. The
leader saw only a lost worker, and gave the file to the next, until none was left. The check on depth
came after the `parquet` crate had already recursed through the schema.

Reading the code for more of the kind found these. Each was then made as a real file or request, and
tried on a debug build of the commit before the fix.

| Input | What happened before |
|---|---|
| A hand-made `load` with that deep schema, and then a join of the table | Two leaders died in turn, and the quorum was gone. This had only been suspected. |
| A footer whose uncompressed sizes are 2^63 - 1 | The planner's sum overflowed and killed the leaders. A release build does not check for overflow. |
| 4 kB that hold 2 billion rows | It was attached. |
| Pages that declare 1 GiB of levels, a 1 GiB zstd window, 2^28 string lengths or 2^27 booleans | All were attached, by workers with 64 MiB. |
| A string of 1 GiB, in 32 kB of zstd | It was refused, but only after it had been decompressed. |
| An Arrow schema that lists one 100 kB name 15,000 times | It was attached. |
| 2,000 columns that share a million empty pages | The job failed, and the worker was still reading 70 s later. |
| A cancelled `attach` of a huge file | The worker was still reading 70 s later. |
| A reader that opens connection after connection | No limit stopped it short of the one that workers share. |

## Footers: copy them, because a check can be fooled

The first plan was to walk a footer's Thrift, measure it, and then give the same bytes to the `parquet`
crate. The crate's source showed that this would not hold. It ignores the declared type of any field
that it knows, so a schema that is declared as a string would be skipped by the check and parsed by the
crate. That file is now a test.

So `rows/src/footer.rs` copies the footer through a grammar of the fields that lazyjoin uses, and the
crate sees only the copy. The copy is made from a stream and leaves out paths and statistics, so the
original is never in memory whole. The price is that a field which lazyjoin comes to need must be added
to the grammar. A bigger stack was not tried, since it only moves the depth at which a footer is fatal.

## Sizes: one limit, from `--memory`

Rows, footers, levels and windows could each have had a threshold. They share one instead:
`--memory` plus 64 MiB, above which the thing could not be held even once within the worker's bound. A
quarter of that would keep the bound strictly, but would refuse long rows that 0.1 joined.

The limit on values for each byte is a judgement, and not a measurement. A valid file can exceed it.

## A fatal file: test it, and do not guess

The leader must fail a job whose file kills workers, and must never fail one because workers were killed
for other reasons. Three designs were considered, and only the last was built.

- **Count deaths for each split,** as Spark counts a task's failures. Chaos that kills many workers
  again and again reaches any count by chance, and the job would fail with enough workers alive.
- **Leave evidence from a signal handler,** and report it on restart. That needs a supervisor and a disk
  with room, and sees nothing of the OOM killer, whose SIGKILL looks like anyone else's.
- **Repeat the read in a child process.** The leader only remembers what a lost worker was reading. The
  verdict comes from a worker that is alive and has seen its child die three times on the same read.

The last needs no supervisor and treats the OOM killer like any other death. A wrong suspicion costs one
more reading of the splits that one worker had under way, and cannot fail a job. To read every file in a
child would spare even the first worker, but all runs would then cross a pipe on every night.

The tests preload a library that kills whichever process frees one marked string of a footer, by a real
stack overflow or by SIGKILL. One worker of four dies, and none under the next leader. Before, an attach
under a supervisor had killed 20 when the test gave up. Four kills in a row of the workers that read one
file, and two of their children, leave the join exact.

## Fuzzing

`./fuzz footers` and `./fuzz files` take apart real files of every codec, change their Thrift trees and
page bodies, and put each through describe, scan, join and survey under an allocator that counts.
Neither 30,000 cases of each nor four longer runs, which were stopped after 15 minutes on a busy
machine, found anything. The faults above had been found by reading, and were mended before that.
The fuzzers were not run against the old code, so how many of those they would find is not known.

## Left open

- A reader that asks for a table of a million files and does not read the reply holds it in the
  coordinator's memory for up to two minutes, on each of its connections.
- `head` and `cat` had no limit on a page, which [has since been fixed](bug-k32-a-huge-page-fills-the-client.md).
- Some look-ups of columns by name are quadratic, so planning a join near 50,000 columns is slow.

## How each limit is counted

As of release 0.2.

| What | Limit |
|---|---|
| Nesting of a column | 100 levels of Parquet groups; a list or a map takes two |
| Columns and nested fields, of a file and of a result | 50,000 |
| A table's column names and their metadata | 16 MiB |
| Values in a file, over all columns | 268 million, plus 65,536 for each byte of the file |
| One row, decoded, with its partition values; and, counted apart, all its computed keys | the *row limit*: 8.5 MiB, plus a 96th of `--memory` beyond 16 MiB, and at most 512 MiB |
| The text that a filter or a key builds from one row at one time, where text that is not ASCII counts half as much again | 4 times the row limit. The error gives the `--memory` for that row |
| The splits of a join, at 36 bytes each and 80 more on the worker that scans one | 48 MiB, plus a sixteenth of `--memory`. At 16MiB one worker can scan 440,000 small files. The error gives the `--memory` for the join |
| A footer, at 56 bytes for each column of each row group | 4 times the row limit, and at most 512 MiB |
| What cannot be read in parts: a page's levels, its compression window, a legacy LZ4 page | the same; one page of every column, the footer and the copies of a row must also fit in 4 times the row limit together |
| The columns of a file, and those of a join's two tables together, with the result's if it is partitioned or is a Delta or Iceberg table | 20 MiB, plus five eighths of `--memory` beyond 16 MiB. A column counts as 4.5 KiB, its name 16 times and its metadata 6 times. In a file, up to 6 KiB of its values count too |
| The Spark, pandas or GeoParquet JSON in a footer, once parsed | as for a footer |
| Pages and dictionaries that go through scratch | a little over half of `--scratch`, or more while it is free |
| One action of a Delta log, once parsed | 3 times the *list limit*, and at most 512 MiB. The list limit is 12 MiB, plus a sixteenth of `--memory` beyond 16 MiB |
| The schema of a Delta or Iceberg table | 2 MiB more than the columns of a file, and at most 6 times the list limit. A column counts as 4.5 KiB, its name 16 times, its path 4 times, and its metadata, once parsed, 6 times and once more for each level above it. A Delta table's properties count 64 times |
| A Delta schema or a `.crc` file, once parsed | 1.5 times the list limit. A larger `.crc` file is done without |
| An Iceberg metadata file or manifest list | twice the list limit, and at most 256 MiB; the metadata, once parsed, 4 times the list limit, and with its text 36 MiB plus five eighths of `--memory` beyond 16 MiB. At 16MiB that is about 6,000 of Spark's snapshots, or 29,000 columns over all its schemas |
| One action of a Delta checkpoint, decoded, with the one before it | the row limit, plus a quarter of the list limit or 32 MiB if that is less; each of its strings, parsed as JSON, 3 times the list limit |
| One page of a Delta checkpoint, which is streamed if it can be | 24 times the list limit |
| A dictionary of a Delta checkpoint whose values are used out of order | the list limit |
| What is held of the pages of a Delta checkpoint that are read together, its footer, and an Iceberg manifest list once decoded | 3 times the list limit |
| One block of an Avro file, inflated; in a manifest, with one of its entries | the list limit |
| The fields of an Iceberg partition spec | 256 |
| Nesting in a Delta action, and in an Avro record | 320 levels, and 32 |
| The delete files that apply to one data file | 16 MiB of names, at 64 bytes more than their length; a client's list has at most 256 different keys |
| The list of an Iceberg snapshot's delete files | 2.5 times the list limit, at about 1 KiB for each |
| The paths of a table's files behind symbolic links, compressed | 3 times the list limit, which is about a million files |

Pages and dictionaries of any size are read in parts, or through scratch. The limit on values is there
because run-length encoding lets a few kilobytes stand for billions of rows.

For `load`, `head` and `cat` the row limit is 512 MiB. A row, a footer or a table's columns that are too large for a thread's share
of `--memory` are read by one thread at a time, in memory that the worker has set aside for that. A long list counts as
about the bytes of its values.

A Delta log and an Iceberg manifest may be of any length. What does not fit in the list limit is read in parts, or several times.
A worker reads the metadata of one table at a time, or of two from a `--memory` of 272 MiB. A table that has taken 10 s, or whose store has been silent for 2 s, lets another begin, the one whose URL is farthest from any that is silent.
Even so, only that many *large* tables are held at once. The others may together hold a third of the list limit, where a fetched byte counts as 16. A large table whose store has been silent for 4 s is dropped if another is waiting.
It is read again later, and may then be silent for twice as long, but holds up a table that has been dropped less often for at most 16 s.

| What | Limit |
|---|---|
| Connections to one coordinator | 1,024 with a reader's key, 2,048 with a client's, and 2,048 of operators' commands; more must try again |
| Requests over 32 KiB that a coordinator holds | 32 MiB of readers', and 256 MiB of each other role's; the rest wait |
| One request to a coordinator, once decoded | 1 MiB plus 16 times its size, and at most 512 MiB. That is about nine million pairs of a data file and a delete file in a client's list |
| Requests over 4 KiB that it has decoded | 96 MiB of readers', and 768 MiB of each other role's, where each counts as the most that it may take |
| Replies over 32 KiB that one role has yet to take from a coordinator | 512 MiB; others of that role who want large replies try again |
| Connections to one worker, of readers and of clients | for each role, one for each 4 MiB of `--memory` but at least 128, and at most a sixteenth of its file descriptors |
| Connections of one worker with other workers | 6,144 incoming, and 1,100 outgoing ones that are kept while idle; further peers are dialled again for each pull |
| A message to a worker | 65 KiB from a reader or a client, and a request 24 KiB once it is decoded |
| What a node reads from a peer before it has proved its key | 4 KiB |

Each role has its own share, so readers can crowd out only readers, and nodes always have room. A text in an error
that is longer than 8 KiB loses its middle. If the leader's thread is busy with one thing for 30 s, another coordinator takes over.

Whenever a worker is lost, for any reason, the splits that it was reading become *suspects*. The next
worker to read a suspect first reads it in a child process, which shows in `ps` as `read-isolated`.
If the child survives, the worker reads the split as usual, so an ordinary crash only costs a second
reading of a few splits. If the child dies three times in a row, the job fails. Suspects are kept in
the catalog, so they hold for the next leader and the next job. The same goes for `attach`, for
objects in S3, for the samples that a join or a dry run takes, and for the metadata of a Delta or Iceberg table, when a job first reads it and before it commits.

- If a worker is lost together with the leader, all its files that a running join has yet to scan count as suspects.
  An object in a store does not, and kills one more worker. That is the known issue "Fatal files".
