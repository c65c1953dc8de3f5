# K64: a committed copy was once reported missing with no disk fault

This is [A9](bug-a9-a-copy-missing-with-no-fault.md), which has the reading of every way in which a worker gives up a file, and a run of 233 joins with 43 one-way cuts. It was most likely a false warning about a deleted orphan.

`a_late_request_for_a_deleted_orphan_reports_no_loss`, in `worker/tests/cluster/storing.rs`, is the provocation. Nothing further was tried, and without the log the cause cannot be proved.
