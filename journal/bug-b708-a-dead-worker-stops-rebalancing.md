# B708: a dead worker stopped rebalancing

**Found by** an independent review by a model.

**How it showed.** One worker died, its files were repaired, and new workers were added. Those got far less than their share, and `status` said `settled`.

**Cause.** Only files with exactly two holders moved, and the dead worker stayed a third holder of all that it had.

**Fix.** A file may move if exactly two of its holders are not down, which is how repairs and trimming count.

**Test.** The case `files_move_to_new_workers_while_a_dead_one_is_not_retired`.

**Cost.** If the worker returns, some moves were needless.
