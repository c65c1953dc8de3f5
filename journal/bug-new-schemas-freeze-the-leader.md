# Schemas and lists of files could freeze or kill every leader in turn

An independent review of robustness found these, and the bugs in [tables' metadata](bug-new-metadata-kills-every-worker.md). They are siblings of C1 and C2.

## How it showed

An attach of one file of 40,000 columns and 6,400 tiny files, with a hundred different columns between them, stopped the leader. The client's progress lines ended at 46 s, `tables` once took 14 s, and the review
gave up after 90 s. A new leader would have begun the same work. After the fix, that attach committed in 91 s on a busy machine, and `tables` never took more than 1 s. The rest was found by reading:

- A client's list could refer one data file to 50,000 delete files 50,000 times, in under 2 MB. The leader expands that for a scan, and the job outlives it.
- The leader's thread decoded every schema in a client's list, of which there could be any number, and did so again each time that the list was sent.
- Merging two schemas was quadratic in their columns, and so was comparing columns with the folders of each file. Workers merged schemas on the threads that send heartbeats.
- A reader's dry run of an attach that had committed made the workers read that whole table, up to 64 times at once, and kept clients from repeating theirs.

## The cause

Each is work whose cost a user or a file chooses, on a node's main loop or with no bound.

## The fix

- The leader merges 1 MiB of an attach's schemas at each tick (`leader/jobs/attach/schemas.rs`), in the same order as before. Workers merge on another thread. Names are looked up in hash tables.
- A table is refused if the delete files of one data file take over 16 MiB to name.
- The coordinator checks a client's schemas on another thread, two requests at a time, and takes at most 256 keys of delete files.
- A dry run never compares files.

## The tests

In `leader/tests/scripted/hostile.rs`: `many_large_schemas_are_unified_a_few_at_each_tick`, `a_short_list_cannot_give_a_file_billions_of_delete_files`, `a_dry_run_of_an_attach_has_no_file_read` and
`the_folders_of_many_files_are_compared_with_many_columns_in_linear_time`. The last has no clock, so a relapse would show as a test that takes very long. The limit on keys is in
`a_load_with_a_deep_schema_or_absurd_file_sizes_is_refused`.

## What it cost

An attach whose files have many different schemas takes one more tick for each MiB that is merged. No format or message changed.

## What else the review tried

None of these stopped a node: 230 checkpoints with random damage; 21 malformed partition values, as folders and as four Delta types; absurd sizes and row counts in a Delta log; absurd Iceberg
transforms and types; about 60 client's lists with forged deletion vectors, delete files, keys and URLs; and named pipes in a Delta log. The `--http` port, the data port and the
opening of files under `--input` were only read, and showed no fault.

Only read, and not changed: each of up to 64 attaches takes its own turn at merging in one tick.

## The attempt to break it

An independent review tried the requests that grow when they are decoded. A coordinator charged a request by its encoded size, and a list of empty strings takes 24 times that. Four clients with 60 MB each took it to 3,051 MiB,
and 24 readers with 1.2 MB each added 108 MiB. All were refused, and it went on leading.

A request over 4 KiB now also waits, once it has arrived, for 32 times its size from a second budget (`coordinator/src/admission.rs`). The same attacks then reached 1,645 MiB, and added 62.
So one client's request could still take over 1.5 GiB for a few seconds, and was decoded on one of the coordinator's two threads for I/O.
The test is `requests_that_can_grow_when_they_are_decoded_take_turns`. The cost is that lists of files of over 16 MiB are handled one at a time.

That was the known issue "Large requests", which [has since been fixed](bug-new-large-requests-and-replies.md).

The leader's scripted tests of this fix were not run on the old code.
