# After a recovery, an attach did not miss a disk that was no longer mounted

## How it showed

This is a sibling of [defect 2](defect-02-an-unmounted-input.md). Three workers had one file each under `--input`, which no table named at the time. The coordinator lost its disk, and one worker came back with an empty input.
After `recover`, `attach` exited with 0 and two rows of three.

## What caused it

Only the catalog knew that the input had once held files. A recovery learnt that again only from the manifests of attached tables.

## The fix

A worker keeps the history of its input in the file `input-history.lazyjoin`, and reports it when a session begins. It saves a change within half a second of seeing it, and before it next answers as a witness.
A first version had only the timer, and the experiment above once killed the worker sooner than that. The leader adds it to the catalog's while that awaits recovery, in a worker's first session after one, and for a worker
of whose input a recovered catalog knows nothing. At all other times the catalog decides, since only it hears of `--accept-input`.

## The tests

`an_input_that_was_never_attached_is_missed_after_a_recovery_too`. The experiment above now exits with 1.

## What it cost

There is one new event, and one small file in `--data`. An input that was accepted with `--accept-input` may have to be accepted once more after a recovery.

## What is still open

If the worker's `--data` is lost together with the catalog, only the manifests of attached tables still tell. The worker then looks like a new one that rightly has no files, as in [A2](bug-a2-a-worker-that-never-started.md).
`an_attach_misses_no_disk_whose_history_was_lost_by_both_its_worker_and_the_catalog` is expected to fail. The same holds if the worker dies before it has saved the first sight of a file, which takes up to a second.

## The attempt to break it

An independent review got `attach` to exit with 0 and too few rows in three ways, on real processes.

- The coordinators went back to a backup from before the input had files, and the worker returned only after the recovery. The backup had a history of that input, so the worker's was ignored.
  It now counts whenever the worker's mark is from before the recovery. The test is `an_input_that_a_backup_knows_as_empty_is_missed_though_its_worker_returns_after_the_recovery`.
- The worker's `--data` was wiped while it ran, and it never wrote the history again. It now compares the file each time that it answers as a witness. The test is `the_history_of_an_input_is_written_again_once_it_was_wiped_under_its_worker`.
- The worker's `--data` had been lost earlier, and its input had not been mounted since. Attaches were refused until the catalog was lost, and were then accepted.
  The leader now tells a worker what it has forgotten, in one new order. The test is `a_wiped_worker_learns_the_history_of_its_input_in_time_for_a_recovery`.

The file has no checksum. One that was cut short, emptied or overwritten stopped neither the worker nor `recover`, and a flipped bit in the path got an attach refused. Its first name [could overwrite a foreign file](bug-new-a-recovery-overlooks-a-new-worker.md#the-attempt-to-break-it).

By reading, the new write soon after a start could fail two tests by chance. `damaged_scratch_is_reported_and_the_task_waits_for_a_new_scan` now leaves drafts alone, which can vanish as it reads them.
`a_worker_carries_on_when_its_folder_is_wiped` now repeats a removal that has met a new file. Neither checks less.

The fix's own test and the new ones each failed with their fix switched off.

A second independent review tried those mends on real processes, and got no short attach.

- A machine was replaced at the same address, with an empty input or with one at another path. The attach was refused until `--accept-input`, and once more after a recovery, as the costs above say.
  The acceptance then outlasted a restart of the worker, a restart of the leader, a wipe of the worker and a further recovery.
- An input that was emptied while there was no leader needed no flag, nor did a machine that was retired and then replaced. While an attached table still names the emptied files, a recovery takes the input for one that held files, so it must be accepted.
- A worker lost its history and its input, and its disk was full, failing or hung when its session began. Loads went through, and attaches were refused. It wrote the history once the disk was mended, and the attach was still refused after a recovery.

It found the two changed tests as strict as before: spilled files are never drafts, and the repeated removal waits for the folder to be gone. It also read the other tests, cases and checks that list, copy, wipe or damage a worker's `--data`.
It found no further test in `./test` that the new files can fail, since those stop the worker first, look only at the store, or allow for files that vanish.
