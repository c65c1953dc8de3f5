# B101: a command exited with 0 for another command's job

A model that tested the core found it. A `recover` forgot a running job, and another command took its `--job-id`. The first command then reported success for its own table, with the other job's rows, and no such table existed.

Clients poll by name, and believed whatever came back. To poll by id would break a job that rightly starts over under a new id. So a client now accepts another id only with the same arguments, and otherwise exits with 3.

The first fix covered `follow`. A model that tried to break it found that a load polls in two further loops, and still exited with 0. Both now pass through `same_job`.
By reading, a load whose upload fails at that moment can still cancel the other job, since a cancel also goes by name.

The test is `a_load_does_not_report_the_job_that_took_its_id_after_a_recovery`, in `cli/tests/binary/outcomes.rs`. It costs no request.

## A load ended the job that had taken its name

That reading was right, and there were two more ways: Ctrl-C cancelled by name, and a forgotten load's list of files failed the other load as "not its own".
A load now sends `CancelOwn`, which the leader obeys only for a job with the same arguments. An id would not do, since Ctrl-C can come before the client has learned one.
Both of the load's loops stop at another id, and the leader ignores the list of a job that it does not know. It costs one kind of request.
The test is `a_load_that_a_recovery_has_forgotten_does_not_end_the_load_that_took_its_id`.
