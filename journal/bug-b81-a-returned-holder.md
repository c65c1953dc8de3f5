# B81: a worker that missed an attach was never used for that table

A model that checked a record of requests against the promises found it. One of three workers was down during `attach --min-copies 2`, and returned. `status` listed nothing as short.
When another died, a join failed with "no live worker has a sound copy", though one had (3 of 3 runs).

An attach fixed the holders of its files for good. A returning worker listed its store, but never its `--input`.

## The fix

`tables/input_search.rs` has a worker list the folder of each attached table of which it holds no file, whenever it connects or its `--input` changes. It reads the files that have the right path and size against
their checksums, and one new command, `FoundInputs`, names it as their holder. That is logged once for each table, so a search that is interrupted leaves no trace and begins again. A scrub also searches the tables of which a worker holds a part.

Until every worker has searched a sound `--input`, a file with fewer holders than its attach's `--min-copies` is short.

| Also weighed | Why not |
|---|---|
| Log who missed each attach, and ask only those | Tables that earlier releases attached have no such record, and a recovery would lose it. |
| Ask about every file, with no listing | Questions are bounded by bytes, so a worker with no file of a terabyte would get 4,000 of them from each new leader. |
| Short whenever it has fewer holders than stated | A retirement leaves attached files with one copy fewer, so the table would be short for good, and a rolling restart waits for that to end. |

## Cost

With each session, a worker lists the folders of the tables of which it has nothing. A new worker that shares its `--input` with the others reads every attached file once, as it would have in the attach.

## Tests

`the_copies_of_a_worker_that_missed_the_attach_count_once_it_can_read_them` and `a_scrub_finds_later_copies_of_attached_files_but_none_with_other_bytes`, in `cli/tests/binary/attach_inputs.rs`.
