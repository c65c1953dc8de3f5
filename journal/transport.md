# A connection for each pair, a pool, or QUIC

**Kept: a TCP connection for each pair.** The pool is far worse. QUIC is close on a calm night, and worse with slow links.

All three are in commit 57f5bd5, behind a hidden `--transport` flag, with the harness (`crates/wire/src/bin/peers.rs`). The next commit removed them.
They were measured on top of 64cb762, on 12 shared cores of a machine with a load of 45 to 410. Times are noisy. Bytes and memory are steadier.

## The problem

With 1,000 workers, each holds 1,000 connections in and 1,000 out, and a pull may be only 2 kB. A pool would bound the connections.
QUIC would need one socket, and one handshake for both directions.

## What was built

- **Pairs.** What [the engine has](connections.md): up to 1,100 idle connections, each with one request at a time.
- **Pool.** The same with 16 idle connections. **Resumed** adds TLS session tickets.
- **QUIC**, with quinn, for pulls and copies. One UDP socket, one connection for each pair that both ends use, and a stream for each request. The same certificates, and Cubic.

Two things keep queues short in a crowd, and QUIC got both. A copy's credit is a message, so it works unchanged. The outflow asks the kernel
whether an answer has been acknowledged, and under QUIC it asks the same of the finished stream.

## The engine, with 100 workers

3 Mbit/s, MTU 9000, 4 MB and 16 MiB each. Each cell has seeds 1, 2 and 3, and the transports took turns. Every join that finished was exact.

| `calm` | Seconds | Link MB | CPU seconds | Peak MiB |
|---|---|---|---|--:|
| Pairs | 35, 32, 38 | 776, 776, 784 | 96, 101, 105 | 42 |
| QUIC | 41, 32, 49 | 755, 759, 792 | 101, 119, 130 | 43 |
| Pool | 110, 60, 101 | 1,327, 1,081, 1,351 | 284, 227, 304 | 40 |
| Resumed | 70, 49 | 1,100, 964 | 202, 192 | 39 |

| `slow-both` | Seconds | Link MB | CPU seconds | Peak MiB |
|---|---|---|---|--:|
| Pairs | 33, 39 | 751, 750 | 99, 107 | 42 |
| QUIC, dialling again after two failures | failed, 124 | -, 874 | -, 201 | 45 |
| Pool | 79, 97 | 1,162, 1,211 | 249, 251 | 38 |
| Resumed | 61, 171 | 1,014, 1,424 | 230, 303 | 40 |
| *A second series* | | | | |
| Pairs | 55, 43, 51 | 866, 760, 808 | 125, 95, 115 | 42 |
| QUIC, never dialling again | 59, 100, 88 | 765, 827, 851 | 127, 162, 167 | 46 |

The first series was stopped early, to give QUIC a second try. In its failed run, two workers that held the same file went unheard for two minutes, and the job
ended with that error. In the next, the slow workers were declared down again and again. Never dialling again helped, but then a peer that
restarts would be found only by the idle timeout. Why QUIC is still slower was not found.

The pool costs more than its handshakes. In its first calm run the leader made 8,095 moves, against 55. The guess is that the outflow and the estimates
of links both count on connections that stay open. They were not tuned again for the pool.

### Tuning QUIC

Single runs, seed 1. Pairs took 29 s, 759 MB and 100 CPU seconds beside the first four.

| Packet bytes | Other settings | Night | Seconds | Link MB | CPU seconds |
|--:|---|---|--:|--:|--:|
| 6,550 | | `calm` | 35 | 827 | 133 |
| 8,972 | no offload | `calm` | 37 | 869 | 133 |
| 6,550 | a first window of 2 packets, not 10 | `calm` | 32; again, 41 | 825; 821 | 120; 133 |
| 6,550 | a send buffer of 32 KiB | `calm` | 34 | 833 | 151 |
| 6,550 | a window of 2, and a first round trip of 1 s | `calm` | 36 | 822 | 122 |
| **1,472** | | `calm` | 34 | 748 | 109 |
| 1,472 | never dialling again | `slow-both` | 61 | 757 | 131 |
| 1,472 | that, a 16 KiB buffer, a window of 4, and 1 s | `slow-both` | 110 | 949 | 168 |

**A wrong guess:** that QUIC should use the jumbo frames. quinn counted next to no lost packets, but about 12,000 probes in a run. A probe sends the oldest
unacknowledged packet again, which is the likely reason that large packets cost more. The tables above use 1,472 bytes.

### Large transfers

Four workers, unshaped, 1 GB of input, one run each, results not checked. The transport is too small a part of the CPU to show.

| | Pairs | Pool | Resumed | QUIC |
|---|--:|--:|--:|--:|
| CPU seconds for each GB of input | 45 | 42 | 42 | 45 |
| Link MB | 1,148 | 1,147 | 1,146 | 1,169 |

## One node with 1,000 peers

The harness uses the real wire crate, across a virtual link with MTU 1500. The node pulls from each peer in turn, eight at a time, and then each peer pulls from it.
So the pool never has the connection that it needs. CPU is the node's, for one pull made and one served, as the range of three or four runs.
Bytes are for one pull, both ways, from a run without offload, so every header counts.

| | Pairs | Pool | Resumed | QUIC |
|---|--:|--:|--:|--:|
| Descriptors | 2,015 | 47 | 47 | 16 |
| Resident MiB, after small pulls | 18 | 1 | 5 | 41 to 42 |
| Resident MiB, after pulls of 1 MB | 59 to 60 | 2 | 6 to 7 | 80 to 83 |
| Kernel MiB for idle sockets, from the sizes of its objects | 7.5 | 0.1 | 0.1 | 0 |
| Sockets left in TIME_WAIT | 0 | one a pull | one a pull | 0 |
| The first pull of 2 kB: µs | 444 to 769 | 518 to 767 | 518 to 732 | 403 to 650 |
| The first pull of 2 kB: bytes | 4,364 | 4,560 | 4,724 | 5,006 |
| A later pull of 2 kB: µs | 29 to 70 | 538 to 622 | 358 to 484 | 69 to 155 |
| A later pull of 2 kB: bytes | 2,420 | 4,560 | 4,140 | 2,454 |
| A pull of 1 MB: µs | 1,238 to 2,173 | 1,692 to 2,035 | 1,403 to 2,046 | 2,517 to 2,857 |
| The same without offload, one run | 4,381 | 4,684 | 4,297 | 3,909 |
| A pull of 1 MB: bytes | 1,065,982 | 1,067,448 | 1,067,760 | 1,055,441 |

Four runs were cut off after 100 s while the machine was at its busiest. Their finished rounds are counted.

- All of a node's handshakes cost about 0.5 s of CPU and 3.9 MB under pairs, once. The pool pays that again for every round of pulls.
- Resuming saves a fifth of a handshake's bytes. Most of the rest is packet headers and the key exchange.
- **A wrong guess:** that QUIC would save memory and handshake bytes. It has half the connections, but each takes four times the memory, and its first packets are padded.
  Its handshakes came to 5.1 MB.
- **An idle TCP connection keeps its last read buffer.** rustls shrinks that only at the next read. Polling once before a connection rests took 60 MiB down to 28 in the harness.
  The engine does not do this yet.

## Why pairs

What a pool or QUIC would save is 2,000 descriptors and, for the pool, 25 to 65 MiB. The pool pays with nearly twice the bytes and over ten times the CPU for a small pull.
QUIC takes more memory and CPU, was slower in every pair of runs, and would still need its own defence against floods, the bandwidth cap, and an open UDP port.

## Not measured

The engine under the pool or QUIC with more than 100 workers. Real network cards, long round trips, random loss, crashes and restarts.
Pools of other sizes, QUIC with BBR or early data, and other QUIC libraries. Kernel memory for data in flight. QUIC had an hour of tuning, and TCP has had far more.
