# The tests that changed with the seven-day net

The reviewer is a model. It read every change that removes a line from an existing test, oracle, stand-in or rig between 439b13bc and 8d8845ff, and the additions to the oracles' existing checks. Rows marked *own* are its own changes, which nobody else has checked.
New tests, and marks of expected failure that were only removed, are left out.

## Looser

| Test | What changed | What it could now hide |
|---|---|---|
| `under_grouping_sets_no_value_depends_on_a_spelling` (5d0bd43f) | Most pairs of spellings, such as `t::DATE` and `date(t)`, had to give DuckDB's rows. They must now be refused. | No wrong answer. But the product does less than before, and the test now pins that. [B648](bug-b648-a-group-known-by-its-spelling.md) gives the reason. |
| The simulator's oracle for a stuck job (275c61eb) | Activity on the version that an edit keeps, or on its earlier result, counts as the job's progress. | An edit that stands still while its table is being repaired. |
| `test_an_input_in_quotes_may_have_changed` (dbt) | It runs whole models and checks their rows, which is stricter. It has a `file://` input in place of `s3://` and `iceberg:`. | A repeat that misjudges those two kinds of input. No test of dbt names either. |
| The audit's check of names after a recovery | A table with `kept_until` is no longer held to be a recovered version. | A wrong version that comes back with that field. |
| The simulator's oracle for failures, in the new nights only | An attach may be refused as incomplete on any day with a fault of a disk. On an ordinary day it may be so after a restart, a mended disk, or a few acts that look like one. | A needless refusal after a restart. Older seeds have no nights, and are judged as before. The nights' check of a table's files skips the two days of U2. |
| The audit's round `edits` (25de8e5e) | It gains rival droppers. | Nothing new, but its other errands get a fifth fewer draws. |
| `a_worker_is_sent_what_a_recovery_has_recalled` (4539bcc8) | It expects the fact of a disproved gap, twice. | Only a needless message, which it pins. |

## Looser for a while

The case of B533 (275c61eb) went back to awaiting the state `failed` or `unknown`, as an earlier review had asked. But the refusal of a job that does not exist yet is `failed` too, as in [B891](bug-b891-a-wait-that-never-waited.md), and the case would then have passed with no change of leader. That did not happen in eight runs. It now waits for the job first (*own*).

## Stricter

| Test | What changed |
|---|---|
| The simulator's oracles for replicated attaches, trims and `InputReplaced` | A lost copy counts for 25 s, each holder must have shown its copy, and only other columns excuse a refused `INSERT`. Its recut forgets, as the real one does. Its histories are also recovered. |
| The seeds of B491, and `stalls.rs` | Known failures must hold with 100 timings. A look that outlasts every quorum must end its job, and not only its client's wait. |
| The cases of B612, B652, B752, B780, B781, B841 and B851 | They check more forms, or the rows too, and no longer accept a refusal. |
| The case of B688 | Its reader has no limit of 20 s, and its disk is slower instead. It failed twice in two runs on 439b13bc. |
| `two_servers.py`, `columns.py`, the served trial's frame, `query_guards.rs`, `upgrading.rs`, the audit's replication, and the tests of B822 and B823 | They check more. The fixture of 8c22211a replaces that of bad6e1b7. B61 keeps an expected failure for the form that is left. |
| Thirteen cases, most of recoveries (*own*) | A wait or a verdict that took any error now names the one that it means. Six that took any failure of `recover` start afresh unless it asks its question. Each passed ten runs. |
| The audit, the fleet's check and the untidy histories (*own*) | See [the loosened tests](the-loosened-tests-of-8c22211a.md). |

## As strict

| Test | What changed |
|---|---|
| The expected failure of U2 | That no rows are destroyed is now a plain test in `left_files.rs`. A new expected failure says that the table must keep them. |
| dbt's expected failures B800 to B802 | Plain tests replace them, that of B801 in `checks.rs`. |
| `test_a_retry_after_an_outage_adds_no_row_twice` | It loses only the answer of the write to the model's table, since a model now stores its rows first. |
| `queries.rs` | Five refusals gave way to others. Those statements now keep their order, and the case of B652 compares such forms with DuckDB. An inner join from an ordered subquery is not among them, but for a count. |
| `replicating.rs` | It expects two absent workers, since the retired third is no longer asked about (B615). |
| The tests of `admission.rs` | Each request has a key of its own, so they still test the role's budget. |
| The expected failures of B982 and B983 | They were withdrawn, and their fixes brought plain tests. |
| `REPLICA_SEEDS` | Its upper half went to the nights. No test had a seed there. |
| `version.rs`, the golden files, and unit tests | Digests are pinned anew, golden files only gain lines, and the rest gain fields or arguments. |
