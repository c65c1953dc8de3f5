# F2: a majority of intact coordinators found no leader

## How it showed, and what caused it

- With one coordinator and three workers of five gone, another coordinator restarted. The founding waited for half of a roster that still had the dead workers.
- Of five coordinators, one died and two restarted behind a cut from the leader. The leader had lost its majority, but its heartbeats kept the last follower in
  the old era, so only two were free to found the next.
- Of two coordinators, the leader's port was closed. Clients could reach only the follower, which could not call the leader and so could not be elected.
- Of five coordinators, one was dead, and the one with the best log had restarted behind a cut that let it reach only one other. That other waited for it to found the next era,
  which it could not, and the last two waited for that other. The audit's round `behind_a_cut` found this with seed 7104.

## The fix

- Workers that are away [stop being witnesses](returning-coordinators.md#why-a-confirmed-commit-is-safe), so a founding needs only those that were lately up.
- A follower disregards a leader that says itself that it has no majority.
- A coordinator that a peer cannot connect to opens connections for that peer, and answers its calls on them.
- A coordinator that the rules choose, but that hears too few nodes to found an era, lends its log to a peer that hears enough (`quorum/src/loan.rs`). The peer asks the rules again once it has
  the log, and founds the era on it. Leaving that log out would have overridden a node that shows a later state. For the same reason, a coordinator lends nothing while it hears of a later log or mark.

## The tests

`a_coordinator_restarts_while_another_and_most_workers_are_dead`, `three_of_five_find_a_leader_while_the_old_one_still_reaches_one_in_namespaces` and
`the_best_log_serves_though_its_coordinator_reaches_only_one_other_in_namespaces` in
`cli/tests/binary/returning.rs`, and `of_two_coordinators_the_one_that_accepts_no_connections_can_hand_over_the_lead` in `quorum/tests/cluster/leading.rs`.
Eleven more rounds of `behind_a_cut` with seed 7104 showed no violation, but none of them needed a loan, so only the test shows that it works.

## What it cost

The coordinators' protocol has two new requests. A coordinator whose port is closed keeps up to twelve more connections to each peer, and one that lends its log holds a second copy in memory.
A founding on a borrowed log takes up to 2.5 s longer, plus the transfer. Some waits remain, because
[no safe rule](returning-coordinators.md#what-a-restart-needs) avoids them.

## The attempt to break it

An independent review ran ordinary faults with intact disks on 1 to 6 workers, and found two causes of waits that a safe rule does not need. Both are fixed, and `leader/tests/scripted/witnesses.rs` has the tests.

- **A lost worker stayed a witness for 10 s.** If two of four or five, or one of two, were killed or paused a few seconds before the coordinators restarted, those waited. So did a
  restart of everything soon after one worker of three had died, and a join after four of six had died two seconds apart. Now a lost worker leaves after a second, or before `status` shows it as lost.
- **`status` showed a resumed worker as up before it was a witness again.** Two workers of four were paused for a join and resumed. When `status` showed all four up, the other two were paused, and the next join waited.
  Now `status` waits for the change, for up to 2 s.

The cost is more changes of the witnesses, and that the workers which left first can confirm nothing by themselves if they return after the others have gone.

One ordinary wait remains, and names the worker: everything restarts at once, and one worker of five or fewer stays off. To go on there, the promise would have to
exclude a single worker's old disk beside old coordinators.

The changed `a_follower_is_a_successor_only_while_it_could_be_elected` had become weaker, since it passed as soon as its follower was killed. It again uses followers that run and cannot win while their leader still leads,
checks that for 2 s, and then has the lead handed over once one can win.

### The loan

A second independent review attacked the loan, and found no way to lose a commit or to have two leaders.

- **By reading.** A loan is asked for by node id, and an id has one log for as long as it is pending, so a stale or repeated piece is still of that log. The borrower decides again after the
  transfer, checks that the lender is still pending and that the membership is the same, and keeps its own log on disk until it is elected. A store of another cluster is moved aside, as when it joins.
- **In the model check.** Any coordinator that is present may now found an era on the best log, while its holder stays pending and may restart or enter another era. Every search that runs by default holds, in up to
  1.3 million states. The three that take minutes were not run again.
- **On sockets and disks.** `a_coordinator_with_an_empty_disk_bootstraps_from_a_large_borrowed_log` lends 12 MiB over reversed connections. In 40 more runs, the lender or the borrower was restarted or frozen at
  three random moments, mostly just after the founding. None showed a lost value, but 11 of the first 24 stopped at the wait below. After its fix, all of 16 had a leader at the end. One of those did not
  settle, because a follower was cut off from that leader.

It changed two things.

- **A majority waited for as long as a cut lasted, once the only coordinator that reached the others had restarted.** The others heard no majority, so they never left their era. A pending coordinator now says whether it hears a majority without
  a leader, and a peer that has had none for 20 s then leaves. Leaving is always safe. The cost is that wait, and one more field in the coordinators' status. The test is
  `a_majority_goes_on_after_the_only_coordinator_that_reaches_the_others_restarts`, in `quorum/tests/cluster/returning.rs`.
- A coordinator that heard a minority lent its log though one of them knew of a later mark, which the borrower might not hear. It no longer does. This matters only beyond the faults that the guarantees allow.

`a_follower_is_a_successor_only_while_it_could_be_elected` is as strict as it first was. It passed ten runs of ten, and fails if the leader ignores whether a follower could be elected.

A later review read the check on loans and the new way to end an era, and found no loss in either: a node that leaves its era is in the same state as one that restarts. It cut no links, so it ran neither.
