# B92: a repeat of a `--layout` job lists files that are gone

A model that tested the connectors found it. A host whose own commit fails deletes the listed files, as the manual says. Its retry under the same `--job-id` then exits with 0, and gives the same list.

**Cause.** A repeat searched only tables with a log, and answered for any other from the catalog, as in [B44](bug-b44-a-repeat-confirmed-too-much.md).

**Fix.** The search now covers such a job. A worker lists its folder and reads its list, and the repeat exits with 2 unless every listed file is there at its size. To look only for the list would not do, since the manual has the host delete the files.

**Cost.** One listing and one read for each repeat, and exit code 3 if the store is down. A host that has moved the files into its table is refused too.

**Test.** `a_repeat_with_a_layout_does_not_list_files_that_are_gone`, in `cli/tests/binary/outcomes.rs`.
