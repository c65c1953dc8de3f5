# B708: a dead worker stops rebalancing

**This bug is open.** It was found by an independent review by a model.

**How it shows.** One worker dies, its files are repaired, and new workers are added. Those get far less than their share, and `status` says `settled`.

**The cause.** Only files with exactly two holders move, and the dead worker stays a third holder of all that it had.

**The test** is `files_move_to_new_workers_while_a_dead_one_is_not_retired` in `cases_attaching.py`, which is expected to fail.
