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
