# B480: a command that had lost to a rival exited with 3

The audit's seed 71012 showed it eleven times, in `rival_clients`, while 15% of the store's answers were slow and the machine's load was over 200.
In the first, three joins raced to create one Delta table. The two that lost exited with 3, and their repeats with 1. No row or outcome was wrong.

The leader's log put each reply 5.0 s after its job's failure. The guarantees said that the look for a commit from elsewhere is given up after 10 s, but a waiting command gave it a quarter of its stall timeout, which was 20 s.
That bound keeps a job whose store is down from failing late. A job that has lost to a rival has just had an answer from its table.

| Option | Verdict |
|---|---|
| Excuse it in the check | The command gave up sooner than the documents said. |
| Skip the look after a conflict | A repeat may come much later, and the same id may have committed elsewhere since. |
| Give every failure the 10 s | It would put off a stuck job's failure beyond its bound. |
| Give a conflict or a failed check the 10 s | Chosen. Nine of the eleven were conflicts, and two were checks. The guarantees now state the shorter time for the others. |

A look that takes over 10 s still ends in exit code 3, which the check of rivals would report.
The test is `a_command_that_has_lost_to_a_rival_waits_for_a_slow_look_although_its_stall_timeout_is_short`. With `TableExists` as its failure, it fails as the audit did.
