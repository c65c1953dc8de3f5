# B114: `local --data` cannot start again

A model that tested the operator's tools found it. It fails after a retirement, a revocation of its first client key, the loss of its coordinators' folders, a start with fewer workers, or a start that could not write `addresses`. Only the first has a test.

It is open, and no fix was tried. Its test, in `cli/tests/binary/local.rs`, is expected to fail.
