# Journal

One entry for each key decision: the problem, what was tried, the numbers, and the wrong guesses.

## The join

- [Coverage: one box for every kind of join](coverage.md)
- [Blocks are made when they are asked for](merge-at-send-time.md)
- [Rows travel as Parquet leaves, not as Arrow arrays](leaves-not-arrow.md)
- [Predicates, selections and hive-style folders](predicates.md)
- [Block encoding](block-encoding.md)
- [Result encoding](result-encoding.md)
- [CPU for each row](cpu.md)
- [Leaving popular rows where they are](homes.md)
- [Not sending rows that match nothing](filter.md)
- [Whole partitions, or a streamed big side](streaming-the-big-side.md)
- [Copy the result, or join twice](join-twice.md)

## Slow links

- [Telling which link is slow](judging-links.md)
- [A witness for slow links: the lag of a link's own queue](lag.md)
- [Binding claims and copies late](binding.md)
- [Choosing the next pull](pulling.md)
- [Crowds: when every pull is tiny](crowds.md)

## Memory

- [A worker's memory and scratch](worker-memory.md)
- [Tables that strain a worker](strained-workers.md)
- [Which allocator, and how it is set](allocator.md)

## Faults

- [The leader runs ahead of its log](leader-ahead-of-the-log.md)
- [The quorum](quorum.md)
- [Coordinators that return](returning-coordinators.md)
- [A leader that workers cannot reach](handing-over.md)
- [Patience, sharing short scratch, and remembering cuts](patience.md)
- [Connections](connections.md)
- [A connection for each pair, a pool, or QUIC](transport.md)
- [What a client may claim](client.md)

## Using it

- [Reading a table from Python](readers.md)
- [Seeing a join: the history, the forecast and the page](seeing.md)
- [Draining and retiring workers](departures.md)
- [Replacing a coordinator](replacing-a-coordinator.md)
- [The bandwidth cap](bandwidth-cap.md)
- [Tables in S3](s3.md)
- [Using the parts together](first-use.md)

## Evidence

- [The baseline](baseline.md)
- [The testbed](testbed.md)
- [The simulator, the model check and the projection](simulator.md)
- [Stand-ins: modelled workers at full size](stand-ins.md)
- [What broke at full size](full-size.md)
- [Slow senders at full size](slow-senders.md)
- [The chaos run](chaos.md)
- [Power loss on separate machines](power-loss.md)
- [First runs on separate machines](fleet.md)
