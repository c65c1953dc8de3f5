# B901: a statement could read only the files that had left its table

**Found by.** The model that built [the net](a-net-under-the-attach.md), by reading every look-up of a version by its id, soon after. No release had it.

**How it would show.** A statement is compiled for a replicated table, an attach takes files out of that, and the statement is then submitted. It would have read only those files, with exit code 0.

**Cause.** A request names the version that it was compiled for, which counted as present while it had any name. The cut version keeps its id, and has one.

**Fix.** A cut version is an input only under its own name. The client is refused, and compiles again.

**Test.** `a_statement_for_the_replaced_version_does_not_get_the_files_that_left_it`.

**Cost.** None. It is the price of the design that one id has two contents in turn, and a new look-up by id must allow for that.
