# B79: frequent refreshes kept a worker from retiring

A model that tested the operator's tools found it. With a refresh every 2.6 s and a file that took 4 s to copy, `retire --stall-timeout 15s` still ran after 77 s.

A refresh gives the files that it keeps new names. It had the retiring worker link them too, and counted it as one of the two holders. The retirement's copies were of the old names, so each commit threw them away, and each new try counted as progress.

## The fix

A refresh asks no retiring worker for a link if a holder that stays can make one. It then makes the second copy itself, as it does for a holder that is down, and the new version has no file on the worker.
That also spares the retirement from verifying names that keep changing. A file that only retiring workers have takes two refreshes.

If the workers that stay cannot meet the table's rule, or the refresh has stood still for half of its stall timeout, it uses the retiring worker after all. So a retirement never fails a refresh.

To carry a running copy over to its new name was weighed and not built. The source's old name is deleted at the commit, and the target writes into the old job's folder, which the tombstone removes.

## Cost

The first refresh during a retirement waits for copies of the worker's share of that table. The retirement copies the old names meanwhile, so those bytes may be sent twice.
In the finder's case the retirement now ends after 22 s and one refresh, against about 16 s with no refresh.

## Test

`a_refresh_leaves_no_file_with_a_worker_that_is_retiring`, in `cli/tests/binary/retiring.rs`.
