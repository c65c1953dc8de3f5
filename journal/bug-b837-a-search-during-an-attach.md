# B837: a search during an attach failed an ordinary expiry

**Found by.** A model that ran random ordinary nights against the binary with the fixes of B617 to B635. Three of four runs met such a refusal, after 27 to 73 nights.

**How it showed.** `attach --replicate` exited with 1, and said that a worker may have a new or restored disk. Its oldest file had only expired. A `scrub` or a retirement had come just before.

**Cause.** A search that finds copies gives their worker new landmarks. If it ended after the attach had asked that worker, the answer said nothing of them, and they passed for landmarks that it had not recognized.

**Fix.** An answer is taken back, and the worker asked again, if the table has a landmark that the question lacked.

**Test.** `an_old_file_may_expire_though_a_search_finds_copies_during_the_attach`.

**Cost.** That worker lists its files a second time.
