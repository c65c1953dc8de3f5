# The tests that changed with the fixes of 8c22211a

The reviewer is a model that wrote none of these changes. It read every change to an existing test, oracle, stand-in or rig from bad6e1b7 to 208b1ed8, and later changes to the cases that are new in that range. It ran nothing.
New tests, and marks of expected failure that were only removed, are left out.

## Looser

| Test | What changed | What it could now hide |
|---|---|---|
| `Missed` in `cases/main.py` (4bc66402) | A case that raises it starts afresh, for ten tries in all. No older case raises it, and a verdict is never retried. | Three of its five uses do not ask *how* the command ended: the join of B734 and the attach of B634 may have failed, and the replacement of B689 may have exited 0 without its witnesses. A bug that shows in some runs is then retried away, and B689's mark swallows it altogether. They should raise it only for the harmless exit code. |
| The case of B533 (ab1ddb28) | It required the job to become `failed` or `unknown`. It now requires a warning during the restarts, and then the client's exit with 1 or 3. | The restarts stop at the warning, so a client that would never be told while they go on. Also a job that never ends, and keeps its place among the 64. The reason is sound, since a job that may have committed cannot fail. The new test in `stalls.rs` checks the leader's reply, but has no client. The case's name still says "fails". |
| The case of B688 (c0df13b9) | The mark expected "got None", and now matches the case's only sentence of failure. | The endpoint's new 503, and any other wrong status, such as 500, or 200 to a range. As the mark is that of a race, no answer can fail this case. It should name the two known answers. |
| `vending.rs`, `vending.py`, and four unit tests of grants and renewals (bed348de) | Deleted with vended credentials. The tests of a wrong server are in `two_servers.*`, where they are stricter: the refusal must come before any write. | Three checks did not need the feature. Nothing now reads a public bucket with `AWS_SKIP_SIGNATURE`. The search of all nodes' folders and logs for a store's secret has no successor in `two_servers.*`. And a staged commit whose files are missing is no longer shown to give 3, which matters where a catalog forbids the probe. |
| The simulator's recut (a47769cc) | Its worker remembers past recuts, as the real one now does. But it forgets none, and ignores the layout. | The real one keeps 1 MiB of answers. A result beyond that could still be recut under every leader, and no seed would show it. No scenario changes a layout within a job. |
| The simulator's oracle for `InputReplaced` (b4669249) | It asks a model of the table's rows, not whether the version differs. Stricter on the whole: a rival that changed no row is no excuse, and every commit must have a serial order. | It also excuses any job that reads its own table, and an `INSERT` whose table was written again, even with the same columns. So a needless refusal of such an `INSERT` passes. It no longer checks which table the failure names. No wrong commit can hide here. |

## Stricter

| Test | What changed |
|---|---|
| The simulator's oracle for drops (b4669249) | A drop must end exactly the table of its version, with later edits of it, and no other. It follows the new rule, by a model that does not ask the catalog for lineages. |
| Its oracle for repeats | An edit's repeat may be refused only if its rows have left the table, and may not be confirmed if they have. |
| Its `VerifyInputs` (532d6019) | A managed copy no longer stands in for the input. The real worker reads the input's own path too. |
| `a_folder_that_is_written_anew_with_fewer_files_needs_no_flag` (532d6019) | The product's rule was reversed, and two tests pin both sides: with fewer files it is refused until `--accept-deletions`, and under all its old names it needs no flag. That is safer, but a nightly script that worked on 8c22211a can now fail. |
| The case of B626 (9f425096) | It waits for the second managed copy, and so for the repair as well as the notice. It no longer looks at the catalog's holders. |
| The case of B627 (9f425096) | It also fails if the sound file is copied again. Its 3 s are as before. |
| The case of B668 | It accepts only exit code 0, where 2 passed too. |
| The case of B701 (2aea0c50) | Other sizes and rates make the open bug show more often. |
| `queries.rs` | Three refusals are new. |
| The audit's round `edits` | It gains rival inserters. Its other errands get a quarter fewer of the draws. |

## As strict

| Test | What changed |
|---|---|
| Seeds, in a47769cc, ab1ddb28 and 208b1ed8 | No seed, limit, timing or oracle was edited. The first adds two flags to scripts, and the last changes only the product. A remembered recut takes no random draw, so seeds that repeat a recut now run another course. |
| The blobs of `table_upkeep` (97c96873) | The assertion is the same. The blobs no longer compress, so the merge copies row groups again, which is the subject of B153. The old data now takes the decoding path, which this test does not cover. |
| `approx_count_distinct` and `MERGE … USING (columns)`, in `queries.rs`, `random_shortcuts.rs`, `plans.rs` and the trials | Their checks went with the features. The first is checked as refused. The second is not, and nor is a column named `using`. |
| The refusal of `UPDATE t SET tags = NULL` | That now works, which `columns.py` checks. A value of another type takes its place among the refusals. |
| The stand-in catalogs, and `services.py` | They create tables without staging, refuse a duplicate, and delete. The cases' Glue holds more than one table. |
| The cases' `rig.py`, and dbt's `project.py` | They gain helpers. Short waits apply only under a mark of a known issue. `succeeds=None` accepts either outcome, but only new tests use it. |
| `version.rs` and the golden files | Digests are pinned anew under protocol 20, which 8c22211a does not have. The golden files only gain lines. |
| The recovery's `disputes.rs` and `interruptions.rs` | They follow the new steps, and share a rig. Their assertions are the same. |
| Other tests of the catalog, the leader, the worker, the store and the gateway, and `hostile_requests.rs`, `choices.rs` and `make.py` | They gain fields, arguments or shared helpers. Their assertions are the same, or cover one more form. |

## Since then

`catalog_jobs.rs` has the checks that went with vended credentials and did not need them: a public bucket, a shared `write.data.path`, restarts within a job, and the search of all folders and logs for a secret.


Three of the looser tests are strict again. The case of B533 demands that the job end. The simulator's worker remembers one recut, and only for the same layout. The oracle for `InputReplaced` excuses an `INSERT` only if its table has got other columns, and checks which table is named.
