# B481: a repeat took unmounted inputs for a deletion

The audit's seed 71014 showed it once, in `unmounted_inputs`.

An attach committed. Three workers then restarted with their inputs unmounted, and the command was repeated at once. It exited with 2: the job had committed earlier, but a file "can no longer be found".
Those workers had not listed their inputs in the sense of the guarantees, so the exit code should have been 3. The table stayed as it was.

A repeat asks `Question::List`, whose answer lacks the state of the input that an attach's `Question::Describe` has. An unmounted folder lists as empty, and `submit/relisting.rs` believed that.

| Option | Verdict |
|---|---|
| The worker fails such a listing | The search for a replicated table's copies asks the same question, and would no longer repair the files of an emptied disk. |
| The answer carries the input's state | Exact, but it changes a message. |
| The leader keeps the state that each worker has last reported | Chosen. A holder of a missing file counts as a gap if that state contradicts its history. No repeat that succeeded is refused. |

A worker reports that state as its session begins, and within half a second of a change. A repeat in that half second after an unmount can still exit with 2.
The test is `a_repeat_does_not_take_an_unmounted_input_for_deleted_files`.
