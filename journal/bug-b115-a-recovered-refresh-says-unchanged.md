# B115: after `recover`, a repeated full refresh says `unchanged`

A model that tested the operator's tools found it. The rows are right, and `refresh_reason` says that an earlier run had committed. But a script that skips its later steps on `unchanged` would skip them wrongly.

A recovered job has an empty summary, and `refreshed` in `cli/src/summary.rs` fills the gap with `unchanged`.

It is open, and no fix was tried. `a_repeat_after_a_recovery_does_not_call_a_full_refresh_unchanged`, in `cli/tests/binary/outcomes.rs`, is expected to fail.
