# L5. `retire` said "safe to switch off" of the last sound copy

## How it showed

`retire` exited with 0 although the only other copy of a stored file had rotted, or the only other holder of an attached file
no longer had it. With `--force` it left behind files that it could have moved. Manifests were not moved at all, so a few
retirements could leave a table that `recover` would not find.

## The cause

The leader believed the catalog. For an attached file, any live holder on record was enough. For a stored file it asked for a
confirmation, but a worker confirmed a file that it had written itself by its length. A forced retirement gave a file up as soon as
the table's own rule could not be met. Nothing made a retirement wait for the replacement of a keeper of manifests.

## The fix

- After a retirement has begun, the holders that stay read their copies against the checksums, in batches of 256 MiB
  (`leader/workers/remaining_copies.rs`). Stored files are read past the page cache. A copy that fails is struck and made again.
- One other holder of each attached file reads it too. If none can, `retire` names the file and waits, since its owner may put it back.
- If the retirement then has to wait, all is verified again before the worker leaves. It may wait 5 s and twice the time that the reading took.
  Each repetition allows more, so that a retirement whose other steps are slow still ends.
- Every worker reads its manifests again, and the worker leaves only once three that stay have each of its own, or as many as are able to.
- `--force` settles for the best rule that can still be met: two machines, two workers, or one copy (`leader/tables/rules.rs`).

## The tests

In `cli/tests/binary/verifying.rs`: `a_retirement_reads_the_copies_and_the_manifests_that_stay`,
`the_last_true_copy_of_an_attached_file_keeps_its_worker_from_retiring` and `a_forced_retirement_moves_the_last_copies_though_the_rule_cannot_be_met`.
In `leader/tests/scripted/copies.rs`: `a_retirement_that_has_had_to_wait_verifies_the_copies_again` and
`a_retirement_ends_though_the_manifests_take_long_to_read_every_time`. The six cases of L5 hold.

## The cost

A retirement reads two copies of each of the worker's stored files and one of each attached file, and reads them again after a long wait.
It can now wait, and exit with 1, where it used to exit with 0. In the protocol, `Verify` takes a list, `VerifyInputs` is new, and
a retirement's state counts its repetitions. No format on disk has changed.

## The attempt to break it

An independent review read the retirement's code and ran it on slow disks. It found two faults, and both are fixed.

- **A worker could retire with the last copy of a file, if the catalog did not name that copy yet.** That is so from when a worker returns until it has listed and confirmed
  what it stores. An unforced retirement now waits for the copies that the worker has listed, and for its listing if some file has no live holder.
  It was found by reading. The test is `a_worker_does_not_retire_with_a_last_copy_that_the_catalog_does_not_name_yet`.
- **`retire` exited with 1 while the holders were reading,** if one file took longer than the stall timeout. With reads slowed to 1.2 MB/s, a file of 20 MB and a timeout of 6 s,
  it failed after 6 s, and now ends after 41 s. The test is `a_retirement_shows_its_client_that_the_copies_are_being_read`. A retirement's state has a new field, `steps`.

With these fixes, the outside audit played its five rounds of retirement, `damaged_files` and `mangled_disks` for three minutes on each of the seeds 7111 to 7120. It found no violation in 59 retirements
and 4,153 committed jobs. The round `unnoticed_damage`, which waits a quarter of an hour for the scrub, was not played.

A later review attacked the first of those two fixes, and [broke it](bug-new-retiring-what-the-catalog-does-not-name.md) with a worker that was down during a recovery, and with one whose store was away for a moment.
