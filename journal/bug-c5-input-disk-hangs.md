# C5: an input disk that hung stopped joins that had other copies, and silenced `cancel`

## How it showed

Every read under one worker's `--input` blocked, as on a dead NFS mount. A join failed as stuck, though each file had a copy on a healthy worker.
With a few attaches of a folder that hung on three workers of five, `cancel` and `tables` got no answer. An attach with a stall timeout of 3 s ran for 90 s.

## The cause

- Listings ran on the six threads that also sync the log's position. Once those hung, the worker could witness nothing, and no reply was released.
  Scans hung on the compute threads, and reads for peers and clients on the three threads that serve all transfers. None could be cancelled.
- The leader moved a scan that was overdue. But the worker's other splits were never begun, so they were never overdue, and stayed with it.
- An attach took any worker that sent heartbeats for one that was reading, for thirty stall timeouts.

## The fix

- **Every call under `--input` is made on threads that do nothing else** (`worker/input.rs`). A scan or a question only waits for the answer, so it can be
  cancelled. If it has waited for 5 s, or a question for 2 s, while other work needs its thread, it drops what it has done. It begins again when that
  read has been answered, and then waits twice as long, so a disk that is only slow still gets to the end (`worker/waits.rs`).
  More compute threads would have been simpler, but each that hangs holds a workspace, and the bound on memory would have gone.
- **Heartbeats name the scans and questions whose input is silent.** When all that a worker can run for a join have been so for 5 s, its splits go to their other
  holders (`scheduler/senders/jams.rs`). It still gets tasks and copies, and a silent `--input` no longer counts as a stalled data disk.
- **An attach's timer runs while the workers that it waits for are silent.** When it expires, each counts as a worker that is down. So the attach fails
  and names them, or goes on if `--min-copies` or `--allow-absent-workers` allows that.
- A listing stops when its job has ended, and a worker whose `--input` hangs as it starts goes on without it after 10 s.

## The tests

`a_join_goes_around_a_worker_whose_input_hangs`, `an_attach_fails_and_names_the_worker_whose_input_hangs` and
`jobs_whose_folder_hangs_on_every_worker_hold_up_no_other_and_end_once_it_answers` use real workers whose reads block.
`a_worker_whose_input_hangs_loses_all_its_splits_and_still_gets_tasks`, `an_attach_waits_for_an_input_that_answers_and_leaves_out_a_hung_one_only_if_it_has_copies`
and the tests in `worker/waits.rs` cover the parts.

## What it cost

Each read of an input file, of up to 1 MiB, crosses to another thread and back. That was not measured. A scan that gives way is done again. An attach now fails if one
read takes longer than its whole stall timeout. The heartbeat has two more fields, within protocol version 9.

## The attempt to break it

The audit's round `hanging_inputs` was played four times with seed 4711, with no violation. An independent review then broke the fix in four ways, and each is mended:

- **Hung calls took the threads of sound folders.** Only 16 threads served exports, so a few exports of a dead folder stopped those of every other. Each folder now has a share
  of the threads, at each of the first four levels of its path (`worker/folder_pool.rs`), and exports have 48.
- **Those exports also kept their connections.** See [C4](bug-c4-connections-exhaust-a-node.md).
- **A worker whose mount was dead never started**, because the command looked at `--input` and `--shared` before the worker's own time limit began. Those looks now have 10 s each.
- **A suspect kept its compute thread** while its child process hung. That is what follows when an operator restarts a worker whose disk hangs. The child now reports a read that lasts,
  and the worker waits for it as for its own.

The tests are `any_number_of_reads_that_hang_in_one_folder_hold_up_no_other_folder`, `a_worker_starts_while_its_input_hangs`,
`a_suspect_whose_disk_hangs_in_its_child_process_holds_up_no_other_job` and the one in `folder_pool.rs`. No check of an existing test was loosened.

Those fixed shares left a gap: three dead top folders took all the threads between them, and a dead mount more than four folders down took those of its neighbours. The next section replaced them.

## Any number of levels, and dozens of dead folders

A path does not show where a mount begins, but it does show where it *forks* from the paths of all calls under way. All but the first call on a dead mount fork inside that mount.
So `folder_pool.rs` now has 96 common threads for scans and 18 for exports, and beyond those 64 for the forks at each depth, of which one folder may have 32. A dead mount can take the common
threads and those for the forks inside it, but only one of those above it. A sound folder therefore always has a call under way, and more while there is room.

`reads_that_hang_in_three_folders_hold_up_no_other_folder` is now an ordinary test. Like its neighbour, it gives the sound export a minute, where the expected failure gave it 2 s. The tests in `folder_pool.rs`
put a dead folder up to 26 levels down, and 24 side by side.

A sibling was found by reading: every request for a `file://` URL resolved the other `--shared` folders too, so one dead mount stopped them all. The others are now resolved only when a link leads out of the folder
that the URL names. The test is `a_shared_folder_that_hangs_holds_up_no_other`.

Threads cannot be without limit, since each that hangs holds a stack and one buffer. A sound folder still waits once calls hang in 64 top folders, or in 32 of its own neighbours. So does the neighbour of a deep dead mount,
if other dead mounts above that depth have taken the 64 threads for it. The cost is that a pool may have 576 threads beyond its common ones, where all had 304 together, and that a sound folder may be down to one call at a time while others hang.

An independent review played the audit's round `hanging_inputs` six times with seed 280203, with no violation. It then **broke the promise for `--shared`**, whose calls used the runtime's 512 blocking threads.
On two workers, each cancelled join of a dead folder kept about four threads of each worker, and each cancelled attach one thread. After 1,050 attaches, a join of a sound folder failed as stuck.
Those calls now have a pool like that of `--input`, with 128 common threads. The same run then stayed at 150 threads through 1,260 attaches, and every sound join committed. Five more rounds of the audit were clean. `cancel` was always answered within 0.3 s.
The test is `a_shared_folder_needs_none_of_the_runtimes_blocking_threads`. The cost is that one busy shared folder has fewer calls under way.

It found the minute in `reads_that_hang_in_three_folders_hold_up_no_other_folder` as strict as the 2 s were. The dead folders never answer in that test, so an export that waits for them fails with any timeout.

## The attack on the pool for `--shared`

An independent review read every call in a shared folder, looking for those that go around the pool. It found no fault in the pool itself, and four ways past it:

- **A cancelled upload stopped its worker.** Its hidden file was removed, and its files were closed, on a thread of the runtime, which then hung on the dead mount. Whatever is open in a shared folder is now closed on that folder's threads.
- **An upload that hung held up every other job's,** since its parts kept the memory that all uploads share. Once nothing has moved for 5 s, each other job may now have one part in flight beyond that memory.
- **A cancelled attach of a Delta table kept the kernel's threads,** and one of the runtime's. The reads that a library makes for a request now fail when that request is dropped. That also stops the replay of a long log that nobody waits for.
- **Logs and jobs' folders were listed on the runtime's blocking threads,** which a mount whose look-ups are cached would have used up. They are now listed in the pool.

The tests are `a_worker_goes_on_after_a_job_is_cancelled_while_its_upload_hangs`, `an_upload_that_hangs_holds_up_no_other_job` and `a_cancelled_attach_of_a_delta_log_that_hangs_keeps_only_the_thread_of_its_read`, which fail on the old binary.
`a_shared_folder_needs_none_of_the_runtimes_blocking_threads` now lists a log too, and was not run on the old code. The cost is one more trip to a thread for each file that is read, and 5 MiB for each job that uploads while another's store hangs.

An independent review cancelled five joins while their uploads hung in a shared folder, whole and in parts, into Delta and Iceberg tables. It committed another join to the same place, and then let the old writes go on.
No file appeared or changed, and only the new job's staging files went. No worker stopped. It did find that [tables which hang held up sound ones](bug-new-metadata-kills-every-worker.md#the-attack-on-schemas-dictionaries-and-turns), and mended that.

## What is still open

The limit of 64 top folders or 32 neighbours remains, and one file server with a mount for each of dozens of folders can reach it. It is a known issue again, and `so_do_a_hundred_folders` is expected to fail for each of the two limits.
No fixed number of threads can serve any number of dead mounts.

Only read: a write that hangs keeps its part of up to 5 MiB after its job has ended, a Delta checkpoint that is being written when its folder dies keeps its threads, and a suspect table keeps one of the 64 that connect to stores.
