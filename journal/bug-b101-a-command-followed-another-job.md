# B101: a command exited with 0 for another command's job

A model that tested the core found it. A `recover` forgot a running job, and another command took its `--job-id`. The first command then reported success for its own table, with the other job's rows, and no such table existed.

Clients poll by name, and believed whatever came back. To poll by id would break a job that rightly starts over under a new id. So a client now accepts another id only with the same arguments, and otherwise exits with 3.

The first fix covered `follow`. A model that tried to break it found that a load polls in two further loops, and still exited with 0. Both now pass through `same_job`.
By reading, a load whose upload fails at that moment can still cancel the other job, since a cancel also goes by name.

The test is `a_load_does_not_report_the_job_that_took_its_id_after_a_recovery`, in `cli/tests/binary/outcomes.rs`. It costs no request.
