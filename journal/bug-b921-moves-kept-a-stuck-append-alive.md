# B921: an append that lacked a file did not fail in time

**Found by** the simulator, with seed 50400070.

**How it showed.** The only holder of one of the table's files served nobody. The append was still running over 180 s after its last copy, with a stall timeout of 120 s.

**Causes.** The verdict on that holder lapses every 10 s, so that it is tried again, and each time the append forgot since when it had lacked the file. Meanwhile rebalancing moved the table's other files, and each new link was progress.

**Fix.** The file counts as lacked until its holder has really sent something. No move begins in a table that is being edited.

**Test.** `an_append_fails_in_time_though_the_only_holder_of_a_file_is_tried_again_and_again`, in `simulator/tests/seeds.rs`.

**Cost.** A table that is edited without a pause is not rebalanced.
