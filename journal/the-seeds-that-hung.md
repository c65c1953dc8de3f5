# The seeds that hung (U20, U21 and A8)

Each had been read only at its end. `simulate replay SEED --timing N` now replays one with other delays. All are pinned in `simulator/tests/seeds.rs`, but the script.

| Seed | What the trace shows | Now |
|---|---|---|
| 60100871, 60100585 (U20) | They were not traced. They pass with each timing that was tried, and the first is described like [B699](bug-b699-nothing-is-copied-from-a-dying-disk.md). | pass, 8 timings |
| 90001690 (U21) | It passes with each of 40 timings. The run that hung could not be found again. | passes, 8 timings |
| 600000297 (U21) | It hangs with 13 of 40 timings. The only two workers are lost for good within 55 ms of the commit's logging, before that is confirmed. Nobody is left to store a manifest, and the simulator's client never gives up. | an expected failure of N4 |
| `full-disk-hands-over-its-segment` (U21) | With 18 of 40 timings nothing commits. In the one that was read, the only task goes to the worker with room, whose only partner is then full. The join cannot commit, and fails in time. The script needs the task on the other worker. | no bug of the system |
| 60732907 | The slow disk is the only one of the second rack, and reads back a copy of every file of two refreshes. It advances throughout. The oracle counts first readings for a refresh, but not for its stages, and was left as it is. | an expected failure of A8 |
| 60731491 | `--placement even` gives a full share to a disk of 38 kB/s, as it is meant to. | the same |
| 60100147 (U20) | It no longer begins and abandons copies. Its nights beside a slow disk end at about 1,100 s or later, and with 1 of 8 timings after the 1,500 s that any run is allowed. | the same |

## An attempt at A8

In 60731491 the slow disk was reading samples for much of the join. A rate is measured again after a twentieth of its life, that life was capped at ten minutes, and one sample took over half a minute.
The cap no longer shortens the gap, so measuring takes at most a sixth of a disk's time. That was kept, but the seed still fails with each of 8 timings. The rest is the fixed share, which is the purpose of `even`.
