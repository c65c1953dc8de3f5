# B113: `recover` exits with 0 over a table that has lost every file

A model that tested the operator's tools found it. After a recovery from a backup, a table whose folder was gone from all three holders was listed as unchecked, and the command exited with 0. If the workers still have their manifests, it exits with 1.

It is open, and no fix was tried. Its test, in `cli/tests/binary/recovering.rs`, is expected to fail.
