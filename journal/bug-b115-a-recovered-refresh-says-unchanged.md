# B115: after `recover`, a repeated full refresh says `unchanged`

A model that tested the operator's tools found it. The rows are right, and `refresh_reason` says that an earlier run had committed. But a script that skips its later steps on `unchanged` would skip them wrongly.

A recovered job has an empty summary, and `refreshed` in `cli/src/summary.rs` fills the gap with `unchanged`.

**Fix.** It says `written`. Only a refresh that wrote a version has a manifest or a receipt, so that much is certain. To say `full` would be a guess, and to keep the kind in the manifest would not help those that are stored already.

**Test.** `a_repeat_after_a_recovery_does_not_call_a_full_refresh_unchanged`, in `cli/tests/binary/outcomes.rs`.
