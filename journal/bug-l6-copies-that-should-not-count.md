# L6. Copies counted that were damaged, unsynced or on one machine

## How it showed

A join committed a file whose two copies had both gone bad while it ran. A repaired copy whose sync had failed was counted, so
`tables` called the table whole. A table that was made on one machine kept both copies there after the cluster had grown, and was called whole too.

## The cause

- Before a commit, a worker confirmed a file that it had written itself by its length and time of change. The first file of a join may be hours old by then.
- The leader credited a worker with any file whose name its listing showed. A name proves neither a sync nor a checksum.
- A table's rule was fixed for good, also the rule that only stands in for two machines where there is one.

The chaos run had found the first of these, and commit 85efddb then changed its checker to excuse it.

## The fix

- Before a join or a load commits, each holder reads all of its copies against their checksums, past the page cache (`leader/tables/verification.rs`).
  A bad copy is made again, and that one is read too. If both are bad, a join computes the segment again, and a load fails.
- The reading goes in batches of 256 MiB, and each batch counts as progress. A holder is passed over only if it is slower than 16 MiB/s.
- If the commit then has to wait, confirmations that are over half a second old are asked for again, at most twice. A holder of up to 32 MiB
  reads everything each time. A larger one does so if the wait was longer than a slow disk takes to read its files, and otherwise checks that nothing has touched them.
- A copy that only a listing shows is credited once its holder has synced it and shown its checksum.
- Once a cluster of one machine has a second, its tables are short until they are on both, and repairs, trimming and retirements keep to that.

Damage between the last reading and the commit cannot be ruled out. The scrub finds it, as it finds damage after the commit.

## The tests

In `cli/tests/binary/verifying.rs`: `no_load_and_no_join_commits_a_copy_that_has_rotted_since_it_was_stored` and
`a_table_that_was_made_on_one_machine_spreads_to_a_second`. In `leader/tests/scripted/copies.rs`: `a_copy_that_a_listing_shows_counts_only_once_it_is_confirmed`.
The three cases of L6 hold.

The chaos checker again excuses no flip that came more than a second before a join's commit. The simulator's oracle now demands that both
holders of each file of a join have read it, and does not take those readings for the ones that a trim needs.

## The cost

Every stored byte of a result or a load is read once more by each of its holders, after the last file is written, so this does not overlap with the join.

A calm join with a result of 181 MB ran nine times on each build, alternating in threes, on four workers that shared one disk. It used debug builds with optimisation.

| | Read from the disk | The workers' processor time, median | Wall time, range |
|---|--:|--:|--:|
| Before | 0 MB in most runs | 5.27 s | 1.1 to 4.0 s |
| After | 364 MB in most runs | 5.34 s | 1.3 to 4.1 s |

The machine had a load of about 100 on 32 cores, so the wall times show nothing but that the cost is smaller than the noise. At full size the disks decide.
By arithmetic, a result of 64 TB on 400 workers leaves each with 320 GB to read: 5 minutes at 1 GB/s, or 27 minutes at 200 MB/s. The projections in
[scale.md](../docs/development/scale.md) do not include that time, and their calm join takes 43 minutes. A result in object storage is not read back.

No format on disk has changed.

## The attempt to break it

An independent review broke it in two ways with real processes. Both are fixed.

- **A healthy join or load on slow disks was failed as stuck.** Only a finished batch of the reading was progress, and the last batch was not. With reads slowed to 1.2 MB/s, 20 MB
  and a stall timeout of 6 s, both exited with 1. Heartbeats now name the questions for which something was read, and that is progress until a holder has been asked for its copies eight times over.
  The tests are `reading_for_a_commit_is_progress_though_it_outlasts_the_stall_timeout` and `reading_that_fails_every_time_is_no_progress_for_ever`.
- **`tables` called a table whole although both copies of its file had been damaged while their workers were down.** It counted them by their names. Now each worker confirms the copies that the catalog credits it with,
  at the start of each session and after `recover`, and a file is short until then. The tests are `a_table_is_not_called_whole_for_copies_that_rotted_while_their_worker_was_away` and
  `a_copy_that_its_holder_lists_after_a_restart_is_short_until_it_is_confirmed`.

The second fix has a cost. A restarted worker reads its whole store once, two files at a time and without regard to `--scrub-rate`, so a rolling restart waits for that: by arithmetic, 17 minutes for each terabyte at 1 GB/s.
After a change of leader nothing is read that the worker's process has written or read before. Repairs do not wait for the reading, and readers may use the copies meanwhile, since they check them. A heartbeat has one more field.

The changed checks were read against the old ones. The chaos checker is again as it was before 85efddb in this respect, and so stricter. The simulator's oracle only gained conditions. The scripted tests' `confirms` takes both
kinds of question, and the oracle and `verifying.rs` check that the copies are read.
