# A repeat exits with 0 after a `RESTORE`

A model that tested table formats asked whether it is a false outcome that a repeat exits with 0 after Delta's `RESTORE` has removed the job's rows. It is not.

Exit code 0 says that the job has committed, and names the version. A `RESTORE` is a later commit, like a `DELETE` or another job's `--replace`: the job's version stays in the table's history, and readers have seen it. An outcome never changes.
A repeat exits with 2 only if the history itself has lost the commit, as when the table was made again or a rival erased the entry.

Exiting with 2 would advise a new `--job-id`, and so have a scheduler undo the operator's `RESTORE`. It could not be kept up either, since a checkpoint does not say which operation removed a file.
The manual now says what happens.
