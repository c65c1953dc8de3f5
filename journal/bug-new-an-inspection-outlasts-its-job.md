# An inspection outlasted its job

The fix was first made in [the work that was set aside](work-set-aside.md). That work does not record who found it, or in which run.

Before a commit, the leader asks a worker to inspect the table, and asks a second if the first is slow. For a refresh, an inspection also writes lists into the job's folder.
The slower question was never withdrawn, so its worker could write those lists again after the clean-up, and they stayed in the store. No reader sees them.

The leader now withdraws the question once another worker has answered it, or the job has ended. A request that has already left the worker can still land, which is part of the known issue F8.
The test is `an_inspection_is_withdrawn_once_another_has_answered_or_its_job_has_ended`, in `leader/tests/scripted/objects.rs`.
