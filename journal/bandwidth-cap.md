# The bandwidth cap

Code: `wire/cap.rs`.

## Where to put it

Only the last of these was built.

- **`tc`.** It needs root, and the operator can have it without us.
- **`SO_MAX_PACING_RATE`.** It is for one socket and one direction. A worker has hundreds, and cannot know which will be busy.
- **In the choice of pulls.** That misses copies, repairs and clients, and everything that the worker sends.
- **Under TLS, in every data socket.** One budget for each direction covers all of them. Sessions are other sockets, so
  they never wait. Placement needs to know nothing: a receiver waits longer, and that is how it sees any slow link.
  Without a cap, the cost is one atomic load for each system call.

A socket books a turn of 2 ms before it moves bytes. Paying afterwards would let 400 sockets each burst at once.

A receiver can only read slowly, and the kernel would accept megabytes for each socket at the link's full rate. So a
capped socket's receive buffer is cut to 10 ms of the cap, but never to [less than two segments](bug-new-a-capped-socket-crawls.md). One connection over a round trip much longer than that will
not reach the cap. The worst burst is 20 ms of the cap, plus a buffer for each active connection.

## Figures

On loopback, in a test build, on a busy machine (load about 100 on 32 cores). Three runs each.

| | |
|---|---|
| An export of the larger table below, from one worker capped at 100 Mbit/s | 99.1 to 99.4 Mbit/s |
| Eight workers at 16 Mbit/s join 53 MB | 4.8 to 4.9 s; the first has a share of 12.2 to 12.6% |
| The same, with the first at 1.6 Mbit/s | 5.3 to 6.0 s; its share is 0.6 to 1.3% |

`cli/tests/binary/bandwidth.rs` reads the kernel's counters of 1 Gbit/s links through a join, a repair and an export.
Between any two readings, no link may carry more than 1.12 times the cap, plus 400 kB.
