# K52: an expected failure could stop showing its bug unseen

A model that listed the known bugs found it by reading. `known_issue` accepted a pass, in case the bug was a race. One such test had in fact never failed.

It now fails the test if there is no panic. A second function for races was considered, but a test that shows its bug only by luck also proves no fix, so each must arrange its fault.

That at once showed that `a_join_ends_though_only_very_slow_workers_have_room` passed, and it was wrongly made a plain test. Then a change to the order of a commit's messages made four more of the simulator's expected failures pass.
None of those bugs was fixed. Each test had one timing, and any new message makes that another run. To look for new seeds after each such change would never end, so those tests now try timings in turn until one fails.
All five showed their bugs within nine timings. It follows that a single seed which passes after a fix is weak evidence for that fix.

The test is `a_pass_is_not`, in `testing/testbed/src/known_issue.rs`.
