# Choosing the next pull

## The problem

The links are the bottleneck, and receivers set the pace. In a bare all-to-all transfer on 20 nodes, measured before the engine
existed, 2, 4, 8 and 19 pulls in flight took 1.56, 1.39, 1.19-1.25 and 1.22 times the line-rate time. On 400 nodes, 8 took 1.30
and 32 took 1.74 (the latter with slow links). So too few idle a link and too many drown it, and the choice has to be easy to tune.
It is a pure state machine (`worker/pulling/`), and the policy's constants are at the top of `choice.rs`.

Apart from the 8, the numbers below are first choices from reasoning. They have not been compared on shaped links.

## The rules, and why

- **One pull is one claim from one sender.** That gives the sender the most rows to merge, and so the largest blocks. Its blocks
  count only when the answer is whole. A property test with random failures and changes of source checks that each split is had
  exactly once.
- **Oldest claim first**, so that claims end one after another and their copies overlap the shuffle.
- **Senders in a hashed order** that differs between receivers. A rotation spreads load perfectly while receivers are in step,
  but they never are, and it would take all 8 pulls from neighbours, who share a rack's uplink.
- **A straggler gives up its slot.** With 5% of senders at a tenth of the rate, they would hold about a third of the slots. A
  pull straggles at twice the usual time and under a quarter of the usual rate. Only 6 are excused, because when the receiver's own
  link slows, every pull looks like one.
- **Small pulls wait while a scan is running.** Otherwise every scanned split causes a pull from every receiver. A pull under
  16 KiB, and under half of a sender's final share, starts only when fewer than two are in flight, and at most every 20 ms.
- **Hunger counts pulls that could start, not bytes.** A backlog at one slow sender cannot fill the link, so only a few of each
  peer's pulls count. The worker asks when fewer than 12 are in flight or ready. It does not ask without room for blocks, or with
  8 fetched claims waiting for each join thread: a worker short of CPU would otherwise hoard claims until its scratch was full.
- **Slow is not dead.** A transfer is given up after 4 s without a byte at the socket. The limit grows, up to 20 s, with the
  silences that other transfers show and with each failure of that peer. Silence is counted in timer steps, so a worker that
  was paused blames nobody when it wakes.
- **A failed peer is avoided** for 50 ms, doubling to 4 s, and then risked with one pull while the others keep to the next
  source. A peer that answers that it lacks the runs is avoided too, but reported only after five refusals, since news of the
  sources is usually on its way.

From 32 senders, the window is wider and first pulls do not count. [400 machines against 20](four-hundred-machines.md#the-causes-and-their-cures) says why.

## Doubts

Until sources are known a worker has nothing to pull, so it is hungry again after every claim, up to 256. How much to bind that
early is left to placement. Copies have 6 slots of their own, so a link can carry 14 transfers; the bare transfer had no copies.
