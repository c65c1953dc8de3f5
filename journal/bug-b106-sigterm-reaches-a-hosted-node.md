# B106: a hosted worker handed nothing over if SIGTERM reached its node too

**Found by** a model that tested the operator's tools. It sent SIGTERM to a worker's supervisor and node at once, as systemd and Slurm do. The node ended, the supervisor exited with 0 after 25 s, and a table's last copies were deleted.

**Cause.** The node obeyed the signal by itself, and nothing restarted it during the hand-over.

**Fix.** The supervisor starts its node with SIGTERM blocked, and uses SIGINT when it wants the node to drain. A node that crashes during the hand-over is started again, until it is retired. A restart alone was rejected on paper, since the node would first drain and leave while its files are wanted. A node that was retired by someone else now starts afresh after 1 s, where it could be 20 ms.

**Test.** `a_worker_hands_over_its_files_though_sigterm_reaches_its_node_too` in `hosted.rs`. A crash during the hand-over has no test.
