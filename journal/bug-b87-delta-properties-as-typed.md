# B87: Delta's properties were ignored unless they had one spelling

A model that tested the connectors found three faults with one cause, each with Spark and no fault.

| Property, as typed in Spark | What happened, with exit code 0 |
|---|---|
| `delta.columnMapping.mode = 'Name'` | Every value was read as null, and Spark read our appended rows as nulls. |
| `delta.deletedFileRetentionDuration = '30 days'` | Our checkpoint dropped tombstones after 7 days, so `VACUUM` deleted versions that the table should have kept. |
| `delta.enableInCommitTimestamps = 'True'` | Our commit had no timestamp, and Spark could never write the table again. |

## The cause

Spark stores a value as it was typed, and parses it leniently. `delta_kernel` takes only lower case and `interval N unit`, and uses the default for anything else, with no error.
It also ignores all but the first part of `interval 1 week 23 days`.

## The fix

To parse these three ourselves would have left the kernel's own uses wrong, such as its replay and its checkpoints. To refuse such tables would have refused ordinary ones.
So `delta/properties.rs` shows the kernel the same version with its properties respelt, once, as the log is opened. A commit that rewrites the metadata keeps the user's spelling.
A retention that cannot be read keeps every tombstone, which only costs space.

A table whose last commit lacks its timestamp would then have been refused, as it is by Spark. Instead the next commit has one, which mends the table.
Rows that were appended under the wrong column names cannot be mended that way, and the changelog says to write them again.

## The tests, and the cost

`cli/tests/binary/delta_properties.rs` has one test for each row above. A table with such a property, or any retention, has its schema parsed twice. There is no further request.
