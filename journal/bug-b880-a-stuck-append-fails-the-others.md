# B880: one stuck append made the others of its table fail

**Found by** a model that tested a development build. It came with [the turns of edits](edits-take-turns.md).

**How it showed.** An append wanted its copies across racks, and waited for a rack that had gone down after its result was stored. Thirty one-row appends with `--copies-across machines` then committed at two in 5 s.
With a stall timeout of 15 s, half of them exited with 1: "other jobs kept replacing its table before it could commit". No row was lost.

**Cause.** Each commit overtook the stuck edit, which was the oldest and so got the turn again. Its new links counted as progress, so it held the turn for another 5 s.
Once it stood still, the turn was free for all who waited. One won, and each of the others was charged an overtaking.

**Fix.** An edit holds no turn while it lacks a copy that has nowhere to go, or stands still. It is then simply left out, so the others take turns among themselves.

**Test.** The case `an_append_that_waits_for_a_rack_does_not_fail_the_others_of_its_table`.

**Cost.** None in speed or format.
