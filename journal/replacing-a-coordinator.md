# Replacing a coordinator

Code: `quorum/reseating.rs`, `coordinator/clients.rs`.

## The problem

A seat is already refilled by a new identity [at every start](returning-coordinators.md). All of that assumes one
process to a seat, which the address ensured. With a new address the old process can wake, and then {A, old C} and
{B, new C} are two majorities that do not meet. Raft's own change of membership does not help, because eras are founded
outside Raft.

## Options

The first two were worked through on paper and not built.

1. **Change `--peers`, and restart in turn.** Half way, there are exactly those two majorities. Seats are also numbered
   by sorted address, so they would shift.
2. **One entry that swaps the address.** The same two majorities exist until every coordinator has applied it.
3. **Two entries: empty the seat, then fill it.** An empty seat still counts towards the size of the quorum. Any
   majorities of two successive seatings share a coordinator. Kept.

A coordinator adopts only a committed seating, from its own state or from a peer, and syncs it before it does. Every
call between coordinators carries the seating, and is refused under any other. The second entry is logged only after
the first has been witnessed by workers, and a majority has answered a roll call under it.

So the old coordinator is in no majority while those disks last. If one is emptied, and its owner falls back on an old
`--peers`, the workers' marks stop the founding, as they do for any old log. A test stages exactly that.

Adopting a seating from the end of the log, as Raft does, would have needed no file. But an entry that is never
committed could then spread by gossip, and could not be taken back.

## Figures and limits

Three replacements in an idle cluster on loopback took 0.5, 0.6 and 0.7 s, from the new process's start until it voted.
It was a test build, on a busy machine.

- With three coordinators, both of the others are needed from the first entry until the newcomer has caught up.
- The model check does not cover seatings, and the chaos run does not replace coordinators. The evidence is the argument
  above, and `cli/tests/binary/replacing.rs`.
