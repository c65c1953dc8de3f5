# A recovery overlooked workers that had come since the last manifest

## How it showed

Three workers stored a table, and a fourth joined. Every coordinator then lost its disk while the fourth was down. `recover` exited with 0, and so did an `attach`, with three files of four.

It also lost data. Five workers joined three, and a second table had its three manifests on the new ones. With those down, `recover --delete-leftovers` took the old workers for all that there were,
and had that table's files deleted from them. When the new workers came back, 4 of its 24 files had no copy left.

## What caused it

A recovery learnt the roster from the newest manifest that it found. A manifest names only the workers that there were when it was stored.

## The fix

Each worker keeps the roster's addresses in the file `workers.lazyjoin` (`worker/src/members.rs`), and `recover` waits for every address on any such list of this cluster.
A worker saves a newcomer before it next answers as a witness, which it does when the newcomer joins the witnesses. The leader sends the whole roster when a session begins and after a retirement, and only that
takes an address off the list. A leader whose catalog awaits recovery does not send it, so an interrupted recovery erases nothing.

## The tests

`a_recovery_waits_for_a_worker_that_came_after_the_last_commit_until_it_is_retired` and `only_a_whole_list_or_another_cluster_takes_a_worker_off_the_record`.
With the fix, the first recovery exits with 3 in both experiments. The attach is refused, and the second table comes back with all its rows.

## What it cost

There is one new order, one new field in a worker's listing, and one small file in `--data`, which is synced when the roster changes. The time was not measured. A disk that refuses the file is still a witness, and tries again.
A worker that missed a retirement, and has had no leader since, makes a recovery wait for the retired worker and exit with 3, as an older manifest does. `retire` ends that.

## The attempt to break it

An independent review broke it in three ways. The first two were shown on real processes.

- The file was called `workers`, and overwrote an operator's file of that name in `--data`. So did `input-history`. Both names now end in `.lazyjoin`, and `a_worker_clears_only_its_own_scratch` has both foreign files.
- A folder of that name, or any other list that cannot be read, made the worker's whole listing fail, so `recover` exited with 3 every time. Such a list now counts as none, and is written again.
- A list that was wiped under a running worker stayed away until the next session. Each answer as a witness now looks at the file, which costs one small read. The test is `a_list_that_was_wiped_under_the_worker_is_written_again`.

It held against lists that were cut short, emptied, overwritten or had a bit flipped, with a `--data` from 0e7bf43, and with another cluster's list. The process test failed with the fix switched off. A worker that had missed a retirement made `recover` exit with 3. After `retire --force`,
an attach and a further recovery went through. Full and hung disks were only read for, beside the existing tests of disks, and 400 workers were not run: their list has about 10 kB.

A second independent review took the list from a worker, and made its disk full, failing or hung as its session began. Loads went through, the worker wrote the list once the disk was mended, and a recovery then succeeded.
