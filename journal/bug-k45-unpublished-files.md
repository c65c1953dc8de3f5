# K45: unpublished files stay in a store

No reader sees them, and the table's vacuum removes them. [The earlier entry](bug-f8-leftovers-and-early-deaths.md) has what was fixed.
In each case that is left, the cluster that would delete cannot exclude a commit by a copy of itself that was restored from a backup, or by its own forgotten past.

| Case | Why the files stay |
|---|---|
| The job has a claim, or its outcome is unknown | A claim of a dead intent and one whose write is still on its way leave the same store. In the second, deleting would leave a commit with no files. A claim that named its version could be dismissed once a rival has that version, but an unknown outcome never can. |
| The coordinators have restarted, and the table cannot say which files it names | A job that never committed, and one whose commit was forgotten and whose table was renamed or cleaned, leave the same store too, since released versions leave no lasting mark. |
| The store is full | The clean-up must tell a copy to stand back before it looks for claims, and it can write nothing. |

## Three attempts, which all lose committed files

Each was built in `delete_with_notice`, and run against `the_files_that_a_restored_cluster_is_committing_outlast_the_cleanup_of_the_original` in `storage/src/output/job_folder.rs`. That test pauses a clean-up and a copy's commit at every request, in 3,200 orders.

| For | Attempt | Outcome |
|---|---|---|
| a full store | Write no notice, and only look for claims. | In order 61 the copy claims and commits after the look, and its file is deleted. |
| a full store | Delete the job's lists in place of writing a notice, since a commit needs them. | In order 85 the copy writes its list after that deletion, and the same happens. |
| a dead claim | Wait five seconds, ask the table, and ignore the claim. | The expected failure passes. But in order 48 the commit is merely slower than the wait. |

The first and the last row of the cases above have no fix: two histories leave the same store, and one of them needs the files. [Deleting without a table's word](bug-f8-leftovers-and-early-deaths.md#the-attempt-to-break-that) was built earlier, and lost files in three ways.

For a full store one design is not ruled out: each job writes a permit at its start, a commit demands it, and the clean-up deletes it. It was not built.
A clean-up that then sees a claim cannot give the permit back, so the copy's job could never commit. And every job that dies early would leave its permit, which is this very bug in a commoner form.

## The latest review

A model that reviewed this noted that the design for a full store is untried, and that the argument about restarted coordinators covers only released versions.
