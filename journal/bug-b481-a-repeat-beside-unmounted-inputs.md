# B481: a repeat took unmounted inputs for a deletion

The audit's seed 71014 showed it once, in `unmounted_inputs`.

An attach committed. Three workers then restarted with their inputs unmounted, and the command was repeated at once. It exited with 2: the job had committed earlier, but a file "can no longer be found".
Those workers had not listed their inputs in the sense of the guarantees, so the exit code should have been 3. The table stayed as it was.

A repeat asks `Question::List`, whose answer lacked the state of the input that an attach's `Question::Describe` has. An unmounted folder lists as empty, and `submit/relisting.rs` believed that.

| Option | Verdict |
|---|---|
| The worker fails such a listing | The search for a replicated table's copies asks the same question, and would no longer repair the files of an emptied disk. |
| The leader keeps the state that each worker has last reported | The first fix, since it changed no message. A worker looks twice a second, so a repeat just after an unmount still exited with 2. |
| The worker reports a change just before it answers | The disk can be back before the other workers have answered, and the verdict would then rest on the wrong moment. |
| The answer carries the input's state | Chosen. It is taken around the listing by the same code as an attach's. |

Reading the code for this showed two more cases of the kind.

- **An unmount after the listing.** The files then could not be read, and the answer was one bit for each, so the repeat said that they were "rewritten, or can no longer be read". The answer now has each fault. Only other bytes are a change, and any other fault exits with 3.
- **A false success.** A worker with an unmounted input counted as a gap only if a file of its was missing. If all had other copies, the repeat exited with 0, though that disk might have a new file.
  It now counts as one that has not listed, as the guarantees say.

**The cost** is that such a repeat exits with 3 unless the attach's own `--min-copies` or `--allow-absent-workers` covers that worker. Each listing also reads the top folder of `--input`.

**The tests** are `a_repeat_does_not_take_an_unmounted_input_for_deleted_files`, which now unmounts under a running worker too and failed so before the fix, and the leader's `a_repeat_of_an_attach_believes_only_what_a_mounted_input_has_shown`.
