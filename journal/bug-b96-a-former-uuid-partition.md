# B96: an Iceberg table that was partitioned by a UUID cannot be replaced

A model that tested the connectors found it. `--replace` fails with an Avro error if files remain from the former partitioning. By reading, the cause is in `rewrite`, in `iceberg/write/manifests.rs`.

It is open, and no fix was tried. Its test, in `cli/tests/binary/writing.rs`, is expected to fail.
