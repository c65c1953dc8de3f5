# K52: an expected failure could stop showing its bug unseen

A model that listed the known bugs found it by reading. `known_issue` accepted a pass, in case the bug was a race. One such test had in fact never failed.

It now fails the test if there is no panic. A second function for races was considered, but a test that shows its bug only by luck also proves no fix, so each must arrange its fault.

That at once showed another: `a_join_ends_though_only_very_slow_workers_have_room` commits, and is now a plain test. Which change did that was not looked for, and one script does not show that this kind of F1 is gone.

The test is `a_pass_is_not`, in `testing/testbed/src/known_issue.rs`.
