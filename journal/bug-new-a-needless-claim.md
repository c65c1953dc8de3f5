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

An independent review reproduced the race on a real worker, by changing its `store` for another folder about 1.3 million times in 40 s. 0e7bf43 wrote nine claims, and the fixed build none.
That shows the race and its fix. It does not prove that the failed run met it.

Reading found one more way to the same claim, which the fix also closes: a store that could not be opened for the first lock, as for lack of descriptors. It found no way that is left, except a mount that is made between the looks at the two devices.
Where locks do nothing, the first still succeeds and is kept, so the second is tried as before. The three tests of workers that share a store pass, one of them with such locks.
The changed unit test is as strict about claims. That a second lock leads to one is left to that process test.
