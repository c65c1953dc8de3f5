# The manual of 0.2

**Problem.** At af5c619e the manual had 63,700 words, against a bar of 40,000. Each fix had added its sentence, so a page's task lay under its special cases,
and one promise could stand on three pages. This entry covers 26 of the pages, which had 48,100 words. The other 15 were cut with the work on their subjects.

| Option | Result |
|---|---|
| Trim sentences | Tried before. The pages kept their shape and their length. |
| Move whole pages out of `docs/` | It would change the count and help no reader. |
| Rewrite each page from its reader's task | Chosen. The 26 pages became 25, with about 27,600 words. |

Counts are those of `wc -w`, which takes each `|` of a table for a word. So a table that became sentences gains a little more than it seems to deserve.

## What went where

| Pages | Before | After | What left them |
|---|--:|--:|---|
| guarantees | 4,970 | 4,210 | Worked reasons, and names of known issues. It gained the promises of hosted clusters and of keys from their pages, and now opens with exit codes and job ids. |
| joins, delta, files-out | 8,260 | 4,760 | What the planner does and opens, the lists of side files, and how each log is recognised. |
| limits | 2,240 | 1,440 | How each size is counted. It gained the limits of serving, attaching, results and records. |
| the six on operations | 10,180 | 4,790 | Errors that give their own remedy, thresholds, and promises that the guarantees have. |
| the guide, but the tutorial and dbt | 10,610 | 5,890 | Flags and arguments that the help gives, and accounts of tests. `refreshed-tables.md` is a section of `refresh.md`. |
| guards, testbed | 6,810 | 1,410 | The table from invariants to tests, and what `testbed --help` and the scenarios' files say. |
| tutorial, dbt, types, expressions, file-lists | 5,060 | 5,040 | Almost nothing. They are steps, or lists that a user looks up. |

Of the 20,500 words that went, about 9,500 moved to the entries of their subjects, in sections that begin "As of release 0.2". The manual keeps a short form of many of those.

| Subject | Entries |
|---|---|
| Limits | [hostile input](hostile-input.md#how-each-limit-is-counted) |
| Copies | [reading back](reading-back-beside-the-job.md), [partners](copysets.md), [rebalancing](rebalancing.md), [uplinks](sparing-the-uplinks.md) |
| Operating | [departures](departures.md), [ephemeral workers](workers-that-come-and-go.md), [recovery](recovering-the-catalog.md), [witnesses](returning-coordinators.md), [priorities](priorities.md), [stalls](patience.md), [the page](seeing.md) |
| Keys | [rotating](rotating-keys.md), [authorizing reads](authorizing-reads.md) |
| Inputs | [attaching](complete-input.md), [logs](table-formats.md), [statistics](what-statistics-prove.md), [sieves](sieve.md), [counts](match-counts.md), [dry runs](defect-23-a-costly-dry-run.md) |
| Results | [refresh](refresh.md), [file sizes](file-sizes.md), [reading Delta](long-delta-logs.md), [writing Delta](delta-writes.md) |
| Hosts and tools | [Spark](spark.md), [hosted clusters](hosted-clusters.md), [the Python reader](client.md), [the testbed](testbed.md) |

The guards' table of about 150 invariants was dropped. Tests are named by sentences, each planted patch names its check, and the audit's list names the check of each promise.
**That costs** a developer the direct look-up from one invariant to all its tests. `git show af5c619e:docs/development/guards.md` still has it.

## What was no longer true

- The page on output files said that a commit holds 300 bytes for each column of each file outside `--memory`. [That was fixed](bug-w26-the-commit-of-many-files.md), and the page lacked the fix's need for disk.
- The metric `worker_recomputed_bytes_total` was missing.
- Rewritten files were said never to be joined again, but a full join is chosen where it is estimated to cost less.

## How it was checked

The first draft had 26,100 words, and had lost too much. Three comparisons put about 1,500 back: a reading of old against new page by page, a list of every name in code type that
only the old text had, and the audit's 207 promises. The worst loss was that an attach without `--replicate` leaves out a file that has only managed copies.

A cluster of three workers then confirmed the JSON fields, the metrics' names, the rule for side files, and that the refusals of `attach`, `retire` and `keys revoke` name their remedies.
One guess was wrong: `help(lazyjoin.Client)` does not list a join's options. The pages on Spark, Ray, Delta and recovery were compared only with their old text.
