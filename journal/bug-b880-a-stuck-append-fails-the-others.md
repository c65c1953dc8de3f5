# B880: one stuck append makes the others of its table fail

**Found by** a model that tested a development build. It is open, and came with [the turns of edits](edits-take-turns.md).

**How it showed.** An append wanted its copies across racks, and waited for a rack that had gone down after its result was stored. Thirty one-row appends with `--copies-across machines` then committed at two in 5 s.
With a stall timeout of 15 s, half of them exited with 1: "other jobs kept replacing its table before it could commit". Locally all thirty took 4 s before the change, and 5 s with the stuck append cancelled. No row was lost.

**Cause,** from reading `jobs/edit_turns.rs`. Each commit overtakes the stuck edit, which is the oldest and so gets the turn again. Its new links count as progress, so it holds the turn for another 5 s.
Once it stands still, the turn is free for all who wait. One wins, and each of the others is charged an overtaking. Their budget of eight, and the stall timeout after it, then run out.

**A likely fix,** not tried. An edit that stood still when it was overtaken holds no turn in its later tries, and the others take turns among themselves.

**Test.** The case `an_append_that_waits_for_a_rack_does_not_fail_the_others_of_its_table`, which is expected to fail.
