# B92: a repeat of a `--layout` job lists files that are gone

A model that tested the connectors found it. A host whose own commit fails deletes the listed files, as the manual says. Its retry under the same `--job-id` then exits with 0, and gives the same list.
The finder's guess is that the repeat is answered from the catalog alone, as in B44.

It is open, and no fix was tried. `a_repeat_with_a_layout_does_not_list_files_that_are_gone`, in `cli/tests/binary/outcomes.rs`, is expected to fail.
