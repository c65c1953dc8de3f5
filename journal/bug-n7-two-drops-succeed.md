# N7. Two drops of one table both succeed

## How it showed

In the audit's round `in_doubt` (seed 280308, on 88e4eb9), two clients dropped one table while the workers could not call the leader. Both exited with 0, and no job had made the table again between them.
In any one order, the second would have been told that there is no such table. That breaks P19. No other table or version was touched.

## The cause

A client looks up the table's version, and asks for that version to be dropped. The request succeeds too if the version is already gone or replaced, so that a client which missed the answer can send it again.
The leader cannot tell such a copy from another client's drop. Release 0.1 has the same two steps.

## The fix

A drop carries a random token, which is the same in every copy of the request. The catalog remembers the first token that was logged for each version (`catalog/src/drops.rs`).
A request with that token succeeds, under any leader. Any other is told that there is no such table, and exits with 2, even if an earlier copy of it went unanswered.

A version may have been replaced since it was looked up. Its first drop still succeeds, and the others are still refused, as if all had come just before the replacement. The newer version is never touched.

The latest 20,000 drops are remembered, and a recovery forgets who made the drops that it learns from the workers. A request about a version that is gone for a reason which the catalog no longer knows exits with 3, and says so.

The Python package runs the same command, and the web page changes nothing. The other requests that succeed when their work is already done were read, and need no change: `cancel`, `retire`, `init`, the revocation of a key
and the replacement of a coordinator. Each also succeeds when it is repeated after the first has ended, so two successes agree with one order. A submission already had a token. Tables cannot be renamed.

## The tests

The case `of_several_drops_of_one_table_only_one_succeeds` showed the bug in ten runs of ten on 88e4eb9. It holds now, and also demands that one drop does succeed.
`of_several_drops_of_a_version_only_the_first_succeeds_under_any_leader` is among the leader's scripted tests, and `catalog/tests/races.rs` covers the bound, a recovery, and old logs and snapshots.
The simulator's oracle now checks that only the first drop of a version is told of a success.

## What it cost

The request has a new field, and there is a new response and a new command. The old command keeps its place in the encoding. A snapshot has up to about half a megabyte more at its end, and one without that part is still read.
An earlier release cannot read a log with the new command.

## The attempt to break it

An independent review did not break it. Two earlier builds each wrote a catalog on three coordinators, with drops, a replacement, and 14 attaches of 3,000 files with long names, which were there to force snapshots.
The new binary showed the same tables and versions. Six clients then dropped each of three tables while the leader was killed and restarted, and each time one exited with 0 and five with 2. One coordinator then lost its disk, and all were restarted, with no change.
By reading, a drop after a recovery or beyond the bound is answered as unknown, and never as a success.

The changed case is stricter, since it now also fails if no drop succeeds. It fails without the fix, and so does the scripted test. The oracle's check of drops is stricter too.
