# B158: `sql --refresh --dry-run` aborted one leader after another

A model that tested fixes to SQL found it. It took no fault: only a statement of several stages whose table existed. The client asked the next leader, so one command ended a quorum of three.

The forecast compared the last stage's inputs with the table's record. Those inputs are results of earlier stages, which a dry run never makes.
Such a statement is always joined in full, and the forecast now says so without looking at them. That costs nothing.

The test is `the_dry_run_of_a_refresh_with_earlier_stages_says_that_it_is_full`.
