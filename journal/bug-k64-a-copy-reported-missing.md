# K64: a committed copy was once reported missing with no disk fault

This is [A9](bug-a9-a-copy-missing-with-no-fault.md), which has the reading of every way in which a worker gives up a file, and a run of 233 joins with 43 one-way cuts. It was most likely a false warning about a deleted orphan.

`a_late_request_for_a_deleted_orphan_reports_no_loss`, in `worker/tests/cluster/storing.rs`, is the provocation. Nothing further was tried, and without the log the cause cannot be proved.

## A lead that did not hold

A refresh was suspected of counting ephemeral workers' copies. With two stable and two ephemeral workers, `segments` did name an ephemeral holder for 26 and for 48 of 70 files after a refresh, and for about 40 of 60 after a plain join.
It was always a third holder, beside both stable ones. `Redundancy::is_met` ignores it, and trimming had removed the refresh's within 5 s, with no warning.
With both ephemeral workers and a stable one killed right after the commit, all 1,399,999 rows were exported.

**A later try.** In 888 s of records with 125 faults, the warning appeared once. Its holder was an ephemeral worker that had been killed, and perhaps wiped, 2 s earlier. All 8 files were on stable workers in two racks at the commit, so that was probably not this fault.
