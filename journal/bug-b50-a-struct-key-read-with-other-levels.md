# B50: a member of a struct key was read with the wrong levels

Models that tested the data path found it. In a full join on `struct<s: struct<a>>`, with `s` required on the left and optional on the right, `--left-where "k.s.a IS NULL"` lost its row if `a` was a list or a struct.
If `a` was a number, the scan panicked.

## The cause

A full join ships the key with the levels of the type that is common to both sides. A scan decodes a leaf once if the filter and the result want it alike, and `Shipped::position_of` judged that by a list of fields which lacked the levels.
It also looked only at the first leaf. So the filter read entries with one more level than it expected.

## The fix

`Leaf` derives its equality, and `Leaf::is_encoded_like` leaves out only whether the top-level column is required, which entries do not show. Without that exception a filter on a required key would decode it twice.
Every leaf is compared. The exception for `CHAR` is gone, so a `CHAR` column that is both filtered and shipped is now decoded twice.

## The test

`a_member_of_a_struct_key_is_read_with_the_levels_of_its_own_table` in `cli/tests/binary/query_types.rs` has a list, a number and a computed key. It fails on 48ea14f5.
