# B136: after an early start on a backup of 0.1, `recover` chose a replaced version

A model that tested upgrades found it. Coordinators started on a backup of release 0.1 about 13 s before their workers. `recover` then exited with 0, and gave a table's name to its replaced version. It held if all nodes started together.

By reading, `catalog` in `stored/src/format_3/translate.rs` gives each migrated table epoch 1, and queues its manifest. A real manifest of 0.1 has epoch 0, so it loses in the recovery's plan.
The finder suggests ranking a migrated version no higher than a manifest of 0.1 that its catalog did not know.

It is open. No fix was tried, and only the finder's script shows it.
