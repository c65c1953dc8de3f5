# B922: an append fails if only a worker that serves nobody has a file of its result

**Found by** the simulator, with seed 50400168. **It is open.** [B921](bug-b921-moves-kept-a-stuck-append-alive.md) had hidden it behind a hang.

**How it shows.** One worker is lost for good, and no peer can reach another. In three of eight timings the append fails after its stall timeout, and names a file that is only on the second. The oracle holds that it could have committed.

**The cause,** guessed from the error and the code. A result is joined again only while the job waits for its stages, or if no holder is left. An edit that is past that point only has it recut again, by the same holder.

**The test** is `an_append_makes_its_result_again_if_only_a_worker_that_serves_nobody_has_it`, in `simulator/tests/seeds.rs`, which is expected to fail.
