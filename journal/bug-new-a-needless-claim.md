# A worker takes a new store for one whose locks do not work

This bug is new, and has no number. Nothing was lost, but it failed one run of the tests.

## How it showed

`promises_hold_for_a_commit_on_full_disks_in_namespaces` failed once on a heavily loaded machine: "120 s after all was healed, worker-3 has files of job .lazyjoin-claim, which is no table".
The worker had written [a claim](bug-new-workers-that-share-a-store.md) into a store on a local disk, which needs none.

## The cause

A worker first locks its store, and then tries a second lock to see whether the file system honours the first. The store may be made or replaced between those two steps, and a worker that is stopping gives up its locks at any moment.
There is then no first lock, so the second succeeds, and the worker concluded that locks do not work. The cause was found by reading. The logs of the failed run do not say why the claim was written.

## The fix

The second lock is tried only while the first is held on the very same folder (`needs_claim` in `worker/src/data_lock.rs`). Likewise a store is taken to be on another device only if the devices of both it and `--data` could be read.
The fault test is unchanged. The fix costs nothing, and changes no format.

## The test

`a_store_that_appears_between_two_looks_is_not_taken_for_one_without_locks` makes and then replaces the store between the two steps. It fails without the fix.

## The attempt to break it

Not yet made.
