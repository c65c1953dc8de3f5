# Defect 5: a load of other files was reported as committed

## How it showed

`load t a/ --replace --job-id L` and then the same with `z/` both said "committed", and `t` still held `a/`.

## What caused it

A load's request did not say which files it had, so the two looked alike.

## The fix

The request has a digest of the files. A repeated attach has its folder listed again. [Showing that an attach is complete](complete-input.md) has the
details. The first fix went too far, and caused [N1](bug-n1-a-resent-request.md) and [N2](bug-n2-a-repeat-after-an-input-changed.md).

## The tests

`a_load_is_bound_to_its_files` and `an_attach_is_bound_to_its_files`, in `cli/tests/binary/job_ids.rs`.

## What it cost

A load reads its files for their checksums before it submits anything.

## The attempt to break it

The id was repeated with other files, more files, a rewritten file, another table, and the same bytes under another partition folder. Each exited with
2, and the true repeat with 0. A repeated attach compared only names and sizes, so it exited with 0 after a file was rewritten at the same size. The
export of that table then failed, so no wrong row was given.

## A rewrite of the same size

Each worker that has listed the folder now also reads it, and the repeat is refused if no copy of some file has the table's checksum. So a repeat may read for five seconds, after which the
leader must answer, and stops the reading. A larger folder was still compared only by names and sizes, until the next section's change. Times of modification would be fast, but they also change when a file is
copied back unchanged, and the true repeat would then be refused.

An independent review found that a rewrite was noticed even with the old time of modification, and that the true repeat passed once the file was put back. But the repeat exited with 0 if the new bytes were
not Parquet at all. Such a copy now counts as one that differs. So does one that a worker can no longer read because its `--memory` was lowered.

The test is `a_repeated_attach_notices_a_rewrite_of_the_same_size`, in `cli/tests/binary/hanging_inputs.rs`.

## Waiting for the proof

Five seconds of silence were taken for "unchanged". The comparison now outlives the request (`leader/submit/relisting.rs`). The leader answers "ask again" each second, and the client does so for as long as that is the answer.
The repeat exits with 0 only when some copy of each file has been read with the table's checksum, and no more workers have failed to list the folder than `--min-copies` or `--allow-absent-workers` permit.
If nothing is read for `--stall-timeout`, it exits with 3 and names a worker. Workers stop reading 15 s after the client has gone. A new leader begins again.

A repeated attach from object storage compared nothing at all. The client now attaches the folder again as a temporary table, and compares the digests of the two. So a Delta or Iceberg table
that has other files by now also refuses the repeat. Only a plain folder was tried.

The tests are the one above, `a_repeated_attach_needs_as_many_workers_as_the_first_did` and `an_attach_from_object_storage_is_bound_to_its_files`.

A repeat now takes about as long as the attach did, and fails without a worker that the attach would need. The protocol has two new refusals.

An independent review repeated attaches on four workers. With one killed, a plain repeat exited with 3, and with 0 if the worker returned meanwhile. With `--min-copies 2` it exited with 0 beside a killed or paused worker.
With one copy damaged it exited with 0, with 3 if the other's worker was down, and with 2 if both were damaged. It found no fault. A change of leader during a repeat was not tried.
The changed test is stricter, since it no longer retries until it sees the refusal.
