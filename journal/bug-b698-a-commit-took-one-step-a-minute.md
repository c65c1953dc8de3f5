# B698: beside a full and a slow disk, a commit took one step a minute

**Found by** an independent review by a model, with faulty disks.

**How it showed.** With three workers, a `DELETE` had neither ended nor failed after 150 s. The slow disk read one batch in each half of the stall timeout.

**Cause.** The slow disk's copies were called late, and it was not asked to read while their replacements were wanted. Those could go only to the full disk. Half a stall timeout lifted the wait, but the first answer reset the timer, and so brought the wait back.

**Fix.** In `jobs/securing.rs`, a copy that has nowhere to go holds up no reading. After half a stall timeout, whether such copies advance or not, the commit relies on its late holders for good.

The simulator's seed 50400256 then showed a neighbour, at timing 9. A hundred copies that only replaced late holders shared links with the second copy of a recut file, which took 52 s. No replacement now begins while some file really lacks a copy. That was not enough: at timing 6 one disk after another was called late, and 200 replacements held up the commit for over 70 s. So their progress buys them no time.

**Test.** `simulator/tests/ending.rs`: `a_slow_disk_reads_on_at_once_if_the_copies_that_would_replace_it_have_nowhere_to_go`.

**Cost.** In a commit that takes long, holders confirm again while copies are still being made, which takes more questions.
