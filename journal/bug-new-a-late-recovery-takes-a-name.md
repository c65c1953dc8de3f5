# A second recovery gave a table's name to an older version

## How it showed

A recovery had missed the table `t`, whose keepers were down. They came back, and `recover` ran again, on a cluster that was working. While it read the files, `load t --replace` committed.
The recovery then gave the name to the old version, and `export t` exited with 0 and the old rows. The new version had been renamed.

## What caused it

The command chose the names from the catalog as it was before the files were read, which can take hours. The leader then displaced whatever had the name.

## The fix

The command asks for the catalog again once the files are read. And a leader whose catalog works never takes a name from a later version: the recovered one is called `NAME.VERSION` (`leader/src/recovery.rs`).
If the commit falls between that last question and the step, the report still shows the plain name.

## The tests

`a_table_that_is_recovered_late_takes_no_name_from_a_later_commit`, among the leader's scripted tests. The experiment above, in which the command is paused while the load commits, now gives the new rows.

## What it cost

One more request in a recovery. No format or message has changed.

## The attempt to break it

An independent review read the fix against drops and replacements during a second recovery, and found nothing. It did not repeat the experiment. The test failed with the fix switched off.
