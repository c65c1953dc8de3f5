# B1013: a worker that is refused locks the earlier release out of its folder

**Found by** a model that tested the release binary. It is open.

**How it showed.** One worker of a cluster of 8c22211a is started with this release. It exits, and says to run the same release on both sides. But 8c22211a now refuses its `--data`, and suggests an empty one. So it does after a start that was refused because the old worker still ran there. The guarantees say that a refusal of another protocol version touches nothing. It is a regression by the fix of [B975](bug-b975-going-back-and-forward-again.md).

**Cause,** from reading. `open_worker` writes the stamp of format 2 before the folder is locked and before any coordinator has answered. That file is the only new one, so it can be deleted by hand.

**The test** is `a_worker_that_an_earlier_release_refuses_leaves_its_folder_to_that_release`, which is expected to fail.
