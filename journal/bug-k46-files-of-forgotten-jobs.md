# K46: files of forgotten jobs stay on a worker

A model that [audited the commit rules](audit-of-the-commit-rules.md) saw it in seed 8201. Three jobs were never confirmed, coordinators returned on old disks, and one worker kept 13 of their files.

**Cause.** The cluster never deletes a file only because its log does not know the job.

**Why that stays.** Each way to delete such files with no operator was worked through on paper, and none was built.

- Delete them once every worker has listed its manifests, and none has that job's. A confirmed table looks the same if the coordinators have gone back and its three keepers have old or unmounted disks. Those disks can still return, and `recover` then needs the files.
- Delete them only in an epoch for which the witnesses have vouched. [Old disks on witnesses](bug-k3-old-disks-forget-a-commit.md) vouch too, so a forgotten commit that `recover` can undo would become lost data.
- Have every submission witnessed before a file is written, so that no log can forget a job that has files. Each job would wait for one more round of syncs, and none could start while witnesses are away.

The first two risk data to save space. So the manual gives `recover --delete-leftovers`, and `recover --dry-run` lists the files.

**Test.** `the_files_of_a_job_that_fails_after_a_restart_are_deleted_and_unknown_ones_only_on_request`, in `restoring.rs`, demands that they stay until that command, and go with it.
