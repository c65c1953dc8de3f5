# K14: a partition with no zone was read as UTC, and the wrong hour was replaced

**Found by** a model that triaged the known issues. It gave a Delta log the values that a Spark in Los Angeles logs for 10:00 and 18:00 UTC: `02:00:00` and `10:00:00`, with no zone.
A read returned both times eight hours early. `--replace-partitions` with a row at 10:00 UTC erased the row of 18:00, kept the one that it should have replaced, and exited with 0.

**The wrong guess.** [We had shown](bug-k14-rules-in-utc.md) that no reader can find the zone, and concluded that UTC was the best default. The proof only rules out guessing right. It does not rule out asking.

## Which values are refused

| Option | Verdict |
|---|---|
| Every value with no zone | It also refuses the tables of earlier delta-rs releases, which always log UTC. |
| Ask the file's commit for its engine | A checkpoint does not say which commit added a file, and old commits are cleaned away. A table would work for 30 days and then be refused. |
| Tell the writer by how it escaped the folder's name | Hive's escaping depends on the operating system, and a table may have random prefixes in place of folders. |
| **Accept a fraction of six digits that ends in zero** | Chosen. Spark makes the text by a cast to string, which drops trailing zeros. delta-rs pads to six digits. |

Our own commits have always ended the value with `Z`, as `deltalake` 1.7 and Spark 4 do.

`--replace-partitions` refuses only if it has written a time within 18 hours of the value, which is the largest offset that Java allows. A nightly job that writes new days into an old table therefore goes on working.
That is known only once the rows are written, so this refusal comes at the commit. It ignores the other partition columns.

## How the zone is given

| Option | Verdict |
|---|---|
| Only the property `lazyjoin.timeZone` | A reader may have no right to set it, and an earlier version never gets it. |
| A variable in the workers' environment | It needs a restart, applies to every table, and workers could disagree. |
| A flag | One join can read tables of two zones. Python and SQL would each need it too. |
| **`TABLE@tz=ZONE`, beside the property** | Chosen. It works wherever a table is named, and changes no message or stored format. |

**The cost.** A table of an earlier Spark in UTC was read rightly, and now needs its zone stated once. So does a value of an earlier delta-rs whose sixth digit is not zero.
A join is refused even if it does not use the column, since the listing does not know which columns are used. A table that was attached before keeps the values that it was given then.

**The test** is `a_timestamp_partition_in_an_unknown_zone_is_neither_read_nor_replaced_on_a_guess`. Before the fix, its first replacement exited with 0. Its logs are written by hand, and no early Spark was run. A table of `deltalake` 0.25.5 was read rightly once, outside the suite.
