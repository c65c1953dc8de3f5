# A partition value of 29 Chinese letters stalled a join

**Found by** a model that tested tables. The join failed only at its stall timeout, with "File name too long".

**Cause.** The limit of 200 bytes applies before the value is escaped to three times its size. The file system's refusal was retried as an outage.

**Fix.** If a folder's name would pass 255 bytes, its letters outside ASCII are not escaped. Shorter names stay as they were. Cutting the name would not do, since plain files have their value only there.
It adds no request.

**A name that is still too long,** such as one of 100 slashes, now fails the join at once with exit code 2. Classing the error as the store's refusal had not helped, since the scheduler then tries another worker.
It is now a fault of the data, which every worker would meet. Refusing the value in the partitioner would also have refused it in object stores, which have no such limit.
The test is `a_partition_whose_name_the_file_system_refuses_fails_the_join_at_once`.

**Test.** `a_long_partition_value_outside_ascii_is_written` in `cli/tests/binary/writing.rs`.
