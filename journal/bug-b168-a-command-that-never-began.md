# B168: a hosted coordinator exited with 1 for a job id that had committed

A model that tested the operator's tools found it. The chart's pod 0 was lost just after a commit, and its replacement lacked `--min-workers` at `--start-timeout`.
It exited with 1, which means that nothing was published. A repeat under a new id then left 2,400 rows for 1,200.

The supervisor passed its own failure off as the command's. It cannot know what an earlier run did, so with a command each such failure is now exit code 3.
That includes a signal before the command begins, and a node that cannot be restarted while it runs. Wrong flags still give 2.
To look for `--job-id` among the command's words was rejected, since the command may be a script.

The cost is that a first run that lacks workers gives 3 too. The test is `a_command_that_never_began_may_have_committed_in_an_earlier_run`, in `hosted.rs`.
