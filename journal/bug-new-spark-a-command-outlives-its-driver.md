# A `lazyjoin join` outlived the Spark driver that had started it

**Found by** a model that tested the Spark plugin, as a lead: the command was alive 100 s after its driver was killed.

**Cause.** Nodes end when their stdin does, and commands did not. The command went on waiting for a coordinator that had died with the driver, for as long as `stallTimeout`.

**Options.** Linux's signal for a parent's death comes when the parent's thread ends, and a JVM's threads come and go. To end every command with its stdin would break those that run with none. Neither was built.

**Fix.** With `LAZYJOIN_END_WITH_STDIN` set, a command exits when its stdin ends, with the code for an unknown outcome. The plugin sets it for every command. It is a variable and not a flag, so that a binary without it still runs.

**Cost.** One idle thread in each command. On a standing cluster the job itself still runs on, as the manual says.

**Test.** `test_nothing_outlives_a_driver_that_is_killed_during_a_join`. Without the fix, a process was still there after 70 s.
