# The leader's layers, and what each part may touch

Priorities, ephemeral workers and queries of several stages all need a place in the leader, and it had none. Its files imported each other in one
cycle, and every part took `&mut Cluster`, so no signature said whether a function could log a command, send an order or only read.

| | d6c88c6 | Just before | After |
|---|--:|--:|--:|
| Files | 66 | 69 | 80 |
| Import cycles | 1 | 1 | 0 |
| Files in the cycle | 35 | 36 | 0 |
| Lines with `&mut Cluster` (files) | 163 (38) | 167 (38) | 0 |
| Lines with `&Cluster` | 97 | 107 | 0 |
| Lines of source | 10,963 | 11,442 | 11,933 |

The count follows `crate::Cluster` to the file that defines it, and leaves out `lib.rs`. A design review counted 25 files at d6c88c6.

**The cycle** came from small things that lay in their first user's folder. The outbox named the types of `submit`, the log called `tables` to write
manifests, and `join` and `objects` took their timer from `jobs`, which starts them. Those moved down. `tests/layers.rs` reads the table of layers from the
crate's opening comment, so the two cannot drift apart. On the old code it fails.

**Access.** A function that needs one or two things borrows those. Of the others, 33 take the widest view, `Director`, in nine files. 31 take `Decider`,
29 `Proposer` and 19 `Asker`, and 74 lines name the read-only `Observer`. The two fields that only jobs used went to `Jobs`, and the workers' builds to `Sessions`.

Three other designs were weighed, and none was built:

- Single borrows everywhere. A join uses the log, the fleet, the outbox, the random numbers and the settings, so its methods would have up to ten arguments.
- A struct for each view. Each would repeat the eight methods that read. The views are aliases of one generic struct instead.
- Wrappers around `&mut Cluster` with accessors. They lose the split borrows that let a part read the catalog while it fills the outbox.

The price is 4% more lines, and a call such as `cluster.asker()` wherever access narrows. Every view can still read everything. A running join really
does change all of it, so `Director` is nearly the old `Cluster`.

**Nothing else changed.** The traces of `simulate replay` for 500 seeds, from eight ranges, have 788,315 lines, and were identical on the same base.
A trace has every order and event, and each logged command without its bulky fields. It does not have the text of replies.
