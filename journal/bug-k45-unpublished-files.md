# K45: unpublished files stay in a store

No reader sees them, and the table's vacuum removes them. [The earlier entry](bug-f8-leftovers-and-early-deaths.md) has what was fixed. A model went through the three expected failures again, by reading, and changed no code.
In each, the cluster that would delete cannot exclude a commit by a copy of itself that was restored from a backup, or by its own forgotten past.

| Case | Why the files stay |
|---|---|
| The job has a claim, or its outcome is unknown | A claim of a dead intent and one whose write is still on its way leave the same store. In the second, deleting would leave a commit with no files. A claim that named its version could be dismissed once a rival has that version, but an unknown outcome never can. |
| The coordinators have restarted, and the table cannot say which files it names | A job that never committed, and one whose commit was forgotten and whose table was renamed or cleaned, leave the same store too, since released versions leave no lasting mark. |
| The store is full | The clean-up must tell a copy to stand back before it looks for claims, and it can write nothing. |

The last could be fixed by turning the notice around: each job writes a permit at its start, a commit demands it, and the clean-up deletes it. It was not built.
A clean-up that then sees a claim must give the permit back, which a full store refuses, so the copy's job could never commit. That trades files which a vacuum removes for a job with no outcome.
