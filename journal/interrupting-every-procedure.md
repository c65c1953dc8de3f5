# Interrupting every procedure

[B75](bug-b75-empty-seat-blocks-restart.md) was a restart between the two steps of `replace-coordinator`. Random faults seldom hit such a window, so these tests stop at each step in turn.

| Procedure | Stopped after | Then | Test |
|---|---|---|---|
| `replace-coordinator` | each of its two entries | The real quorum restarts on each pair of current, earlier and empty disks. A seed draws whose `--peers` is updated. The operator recovers, and repeats the command. | `quorum/tests/cluster/replacing.rs` |
| `recover` | each step of its plan | The real plan and leader run it again. It must end with the tables and the drops of a run that was not stopped. 200 seeds draw the manifests, the records and the backup. | `client/src/recovery/interruptions.rs` |
| loads, attaches, joins, statements, drains and `retire` | each entry of the log | Every simulated node loses power, the clients ask again, and the oracle checks every promise. | `simulator/tests/seeds.rs` |

The simulator was run once on 28 seeds, which made 2,173 interruptions, and no promise broke. The test keeps ten seeds with short logs.

Listing the first test's cases showed one gap in [the fix for old backups](bug-new-backups-from-before-a-replacement.md), before it was run. With backups and updated `--peers`, every coordinator is present, but the logs name others.

Migrations have their own test, `a_crash_at_any_step_of_a_migration_loses_nothing`. The replacement of the authority is done by hand, and is not interrupted by any test.
