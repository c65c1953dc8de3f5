# N7. Two drops of one table both succeed

**It is open, and no fix has been tried.**

## How it showed

In the audit's round `in_doubt` (seed 280308, on 88e4eb9), two clients dropped one table while the workers could not call the leader. Both exited with 0, and no job had made the table again between them.
In any one order, the second would have been told that there is no such table. That breaks P19. No other table or version was touched.

## The cause

A client looks up the table's version, and asks for that version to be dropped. The request succeeds too if the version is already gone or replaced, so that a client which missed the answer can send it again.
The leader cannot tell such a copy from another client's drop. Release 0.1 has the same two steps.

## What is still open

A drop could carry a token, as a submission does, and the catalog could remember which token ended a version. That would change the protocol and the log.

## The test

The case `of_several_drops_of_one_table_only_one_succeeds` is expected to fail. It showed the bug in ten runs of ten on 88e4eb9.

## The attempt to break it

Not yet made, since there is no fix.
