# A draining worker left a join that needed it

This bug has no number. An independent review found it by reading.

## How it showed

One of three workers had the only copy of a join's input, and got SIGTERM. It or one of the others was then paused for 2.8 s. The draining worker stopped at once,
and the join failed for lack of its files, although promise P83 says that such a worker stays. No answer was wrong, and nothing was lost.

## What caused it

A join needs nothing of a worker that is silent, nor of one that has too few live workers to hand over to. The leader took either for a reason to dismiss the worker, which cannot be undone.
But a worker is silent after about two seconds, whenever its session is reset, and until it has found a new leader.

## The fix

While a join runs, the leader dismisses no silent worker. It takes the others for too few only once the missing ones are down (`leader/src/workers/departures.rs`). Retirements are unchanged.

## The tests

`a_draining_worker_stays_for_its_only_copy_while_it_or_another_is_briefly_silent` is in `testing/simulator/tests/regressions.rs`. Without the fix, its three scripts had the worker dismissed within 10 s, in a join of over 20 s.
`a_draining_worker_stops_once_those_to_whom_it_could_hand_over_are_down` shows that the wait ends. On real processes, the join above failed with either pause before the fix, and committed twice with each after it.

## What it cost

A worker that drains during a join, just as the last of those that could take over has died, stops up to 11 s later, and still within `--drain-time`. No format or message has changed.
A draining worker with an open join and no leader waits for up to `--drain-time`. It used to stop after 3 s.

## When every coordinator is down

A draining worker still stopped after 3 s in which every coordinator was down or refused connections, which it took for the stop of the whole cluster. The restart of a lone coordinator looks the same, and promise P83 makes no such exception.
That rule is gone (`has_drained` in `worker/src/dispatch/mod.rs`). A coordinator's farewell would be no proof either, since one that gets SIGTERM does not know whether it will be started again.

`a_worker_stays_for_its_only_copy_while_every_coordinator_is_briefly_down` was the expected failure. It now starts the coordinators again, and demands the right result.
`a_worker_in_a_join_stops_once_every_coordinator_has_stopped` demanded the bug, with a `--drain-time` of an hour, and no promise asks for that.
It is replaced by `a_worker_in_a_join_stops_in_its_drain_time_once_every_coordinator_has_stopped`, which demands what P46 promises. Both tests fail without the fix.

The cost is that stopping a whole cluster during a join takes `--drain-time`, 25 s by default, unless the workers get a second signal. `lazyjoin local` ends its nodes after 5 s, as before, so by reading it then takes 5 s where it took 3.

## The attempt to break it

An independent review gave SIGTERM to the only holder of a join's input, among three workers and three coordinators in processes of their own, and then added one fault.
The worker stayed and the join committed with the right count of rows in eight runs: both other workers paused for 5 s, the draining one for 7 s, the leader for 5 s, every node for 5 s,
a worker restarted, the leader killed, and the leader killed while the draining worker or another was paused.

Two runs broke the promise by another route. With the leader killed and a second coordinator paused for 4 s, or with the draining worker paused for 4 s just after the leader's death,
the worker stopped by itself, since it had had no leader for 3 s, and the join failed. It was then made to stop so only if its latest call to every coordinator has ended in an error, as when the whole cluster is stopped
(`worker/src/session/search.rs`). Both runs then committed. The test is `a_worker_stays_for_its_only_copy_through_a_slow_election`. No existing test was changed.

A second review read that change. A coordinator that is silent or does not lead keeps the worker, and `--drain-time` still bounds the wait. A network cut that refuses connections, rather than dropping them,
looked like a stopped cluster, until [the rule was dropped](#when-every-coordinator-is-down).

A third review read how each host stops its nodes without that rule. Spark, Ray and Python close a hosted node's stdin, which kills it with no drain. Only a worker that gets SIGTERM, as on Spark's decommissioning, can wait for `--drain-time`.
Helm's grace period is 30 s longer than that, and so is the limit of the unit for systemd. That unit sets 5 minutes, so [operating.md](../docs/operations/operating.md) now says to stop the workers first. The tests of `hosted`, `local` and joins with no cluster passed. Spark, Ray and Helm were not run.

Both changed tests are sound. The first replaces one that demanded the bug, and the second demands the right result where it demanded only a live worker. By reading, each could fail by chance, and both causes are mended.
A stall of 5 s could end a worker before it had logged that its time was up, and a worker could get its signal before it had opened the join. The tests of draining then passed ten times while their processes were stopped for up to 7 s about every 8 s.
