# B481: a repeat took unmounted inputs for a deletion

**This is open, and has no test yet.** The audit's seed 71014 showed it once, in `unmounted_inputs`.

An attach committed. Three workers then restarted with their inputs unmounted, and the command was repeated at once. It exited with 2: the job had committed earlier, but a file "can no longer be found".
Those workers had not listed their inputs in the sense of the guarantees, so the exit code should have been 3. The table stayed as it was.

A repeat asks `Question::List`, whose answer lacks the state of the input that an attach's `Question::Describe` has. An unmounted folder lists as empty, and `submit/relisting.rs` believes that.

| Option | Verdict |
|---|---|
| The worker fails such a listing | The search for a replicated table's copies asks the same question, and would no longer repair the files of an emptied disk. |
| The answer carries the input's state, and the leader counts a worker whose history it contradicts as a gap | The one to build. It changes a message, and was found too late to be tested. |
