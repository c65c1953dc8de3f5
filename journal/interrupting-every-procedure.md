# Interrupting every procedure

[B75](bug-b75-empty-seat-blocks-restart.md) was a restart between the two steps of `replace-coordinator`. Random faults seldom hit such a window, so these tests stop at each step in turn.

| Procedure | Stopped after | Then | Test |
|---|---|---|---|
| `replace-coordinator` | each of its two entries | The real quorum restarts on each pair of current, earlier and empty disks. A seed draws whose `--peers` is updated. The operator recovers, and repeats the command. | `quorum/tests/cluster/replacing.rs` |
