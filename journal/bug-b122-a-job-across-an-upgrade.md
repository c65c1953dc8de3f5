# B122 and B130: a job across an upgrade mixed two releases' work

A model that tested upgrades found both. Each job was running when its cluster was stopped, and exited with 0 on the new release.

| From | The job | Its result |
|---|---|---|
| 48ea14f5 | a statement that joins `round(price/2, 2)` to an earlier stage | 199,762 rows, where either release alone gives 200,000 |
| 48ea14f5 | a join with `round()` in `--select` | about 40,000 of 200,000 rows had the old rounding |
| d6c88c6 | a join into a new Iceberg table (B130) | `binary` for text |

## Cause

Nothing recorded which release had begun a job. Three guards each covered one part: the checksum of a second scan, the names of the
result's columns, and a refresh's course. None covered what is computed after the shuffle, an earlier stage's result, the table's layout or the plan.

## Options

| Option | Verdict |
|---|---|
| Empty the ledger, the stages and the layout, and go on | The old plan would still run, and 48ea14f5's planner has bugs that give wrong rows. |
| Plan again in the leader | It cannot: the client compiles a statement, and has its inputs listed and pruned. |
| Fail the job as usual | Its id would be spent, and a scheduler that repeats its command would fail for good. |
| End the run, and leave its id open | Chosen. The repeat compiles, lists, plans and prepares afresh. |

What counts as another release? A build's commit would end jobs at every rolling restart, and would still let workers of two builds share a job.
The protocol's version is exactly what keeps nodes apart, so it is the mark. A change of results must now raise it ([formats](../docs/development/formats.md)).

## Fix

A leader that finds another version in the catalog logs `BeginProtocol`, which marks every running job. A marked job ends as `Upgraded` in place
of starting. Its state is `unknown`, because `failed` promises that the id never commits. A task keeps the number of that try.

- A job with a logged intent goes on, as does one whose lost write may yet land. All of its rows are the earlier release's.
- A job into a store first looks for its commit, since the catalog may be old. A repeat that comes meanwhile is held, so one repeat is enough.

The guards on column names and on a refresh's course are deleted, with the test of the first.

## Cost and tests

A job that runs across an upgrade loses its work, and always needs its repeat.

In `cli/tests/binary/upgrading.rs`, the two tests named `…_killed_during_jobs_finishes_them` and `a_refresh_into_delta_that_48ea14f5_left_midway_starts_over`
demand that the old run ends unpublished, and that its repeat commits. The finder's three scripts now give the results of a fresh run.
