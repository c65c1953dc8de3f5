# B953: inserts that bring new categories fail an append

**Found by** a model that tested the release binary. It is what [B694](bug-b694-a-large-append-starved.md) left.

**How it showed.** A feed inserted single rows, each with a new value of a categorical column. A blind append to 365 partitions exited with 1 in two of two runs: "other jobs kept replacing its table before it could commit". Its stall timeout was 15 s. Beside inserts of an old value it took 10 s.

**Cause,** from reading. The layout of an edit's files has the table's categories. So `Editing::resume` finds it changed at each of the feed's commits, and the recuts are thrown away, as in [B951](bug-b951-idle-commits-fail-an-update.md).

**Fix.** Work is kept if its files could be taken into the new version unread, by the test that a result's own files pass (`Fitting::takes_files_of`, `is_stored_as`). They may list fewer categories, or have narrower codes, as the table's older files do.

**Test.** `an_append_commits_beside_inserts_of_new_categories`.

**Cost.** None. A rival that lets a column hold nulls still undoes a recut, once for each column.
