# B121: a second `recover` trusts what the first restored

A model that tried to break [the fix of B100](bug-b100-recover-believes-an-unconfirmed-record.md) found it, and that fix causes it. It showed in 2 of 2 runs, and not on 48ea14f5.

One worker is down during a confirmed replacement and a drop. The coordinator loses its disk, and `recover` runs while the other workers have empty folders. Their disks then return, and `recover` runs again.
It exits with 0, but the name keeps the old 100 rows and not the new 777, and the dropped table stays. The confirmed version is kept, as `NAME.VERSION`.

By reading, `stands` in `leader/src/recovery.rs` trusts every version of a working catalog, even one that a recovery restored. Its finder suggests trusting only versions that were committed since the last recovery, which would leave B100 open for older ones.

It is open, and has no test. B100's fix was kept, since B100 gave up the confirmed version's files, and this keeps them.
