# B881: a small append waited while a large one made lost copies again

**Found by** a model that tested a development build. It came with [the turns of edits](edits-take-turns.md), and cost only time.

**How it showed.** An append of 20 MB to a table with no partitions lost one holder of its result before its commit, on links of 1 Mbit. Locally a one-row append then took 42 s and 53 s, and ended with the large one.

**Cause.** An edit took the turn once the files that were *recut* for it had had two holders. A result that is not recut was never looked at, nor was a holder that was lost later.

**Fix.** Each review asks whether any file that the edit adds needs another holder, and the edit holds no turn while one does. Those copies [outlast its rivals](copies-under-their-present-names.md).

**Test.** `a_small_append_passes_one_whose_result_needs_copies_and_those_are_made_once`, in `simulator/tests/ending.rs`.

**Cost.** An edit that waits in line links its own result once more.
