# Generated partitions were computed in UTC, so a Spark in another zone missed rows

**Found by** a model that tested the connectors. The manual stated the zone, but not its effect. Spark in Los Angeles and a join each added a row with the same `ts` to a table partitioned by `CAST(ts AS DATE)`.
Spark's `WHERE ts = …` then found only its own row.

**Cause.** Spark computes a table's rules in its session's zone, and derives a partition filter in that zone. We computed them in UTC.

**Options.**

- Find the zone out. The log does not record it, and a table's rows only narrow it down. An empty table says nothing.
- Take the zone of the machine. Workers, clients and Spark need not share one.
- A flag. Every job would have to repeat it, and two jobs could disagree.
- A property of the table. It is stated once, readers get it too, and the commit already fails if a table's rules have changed since the job began. We built this, as `lazyjoin.timeZone`.

**Fix.** The translator spells out each step at which Spark uses the zone (`delta/spark_sql/times.rs`): casts, the parts of a timestamp, truncation, formatting, comparison with a date or with text, and intervals of a day or more.
If a rule has any such step and the table states no zone, the join is refused before it starts. Other rules need no property, such as `year` of a date or `ts + INTERVAL 1 HOUR`.
Two functions of the evaluator convert as Java does at a change of the clocks. They take a year after 2090 for an earlier one with the same calendar, since the library's table of changes ends.

A `timestamp` partition value that is logged with no zone is read and replaced in the stated zone too. Without the property it is still taken for UTC and not refused, because a writer in UTC logs the same text.

**Cost.** A table with such a rule needs the property, even in UTC. Each such step looks up one offset for each row.

**Tests.** `a_rule_that_depends_on_a_time_zone_takes_the_one_that_the_table_states` and `a_timestamp_partition_with_no_zone_is_in_the_one_that_the_table_states` in `cli/tests/binary/writing.rs`.
The trial in `testbed/trials/lake/rules.py` compares the generated columns with Spark's own in four zones, at the changes of their clocks.
All 48 expressions agreed with Spark 4.1.4 on 12 rows in each zone. Delta allows no interval in a generated column, so we compared 11 further expressions once with Spark's `SELECT`, and those agreed too.
Our first version also cast an interval that met a timestamp, because Arrow calls both types temporal. The first of the tests found that.

**Spark's spellings of an offset.** A model that tested this fix set the property to `GMT+8`, which Spark takes as a zone, and even reads were refused. Offsets may now have a prefix or single digits.
Java's abbreviations, such as `PST`, now mean what they do in Spark. An offset with seconds, which no place has today, is refused by name. The test is `a_table_may_state_its_zone_as_an_offset_with_a_prefix`.

**Why a partition with no zone cannot be read better.** A writer in UTC that stores 18:00 UTC, and one in Los Angeles that stores 18:00 there, leave the same text in the log. The data files do not have the column.
So no reader of the log can be right for both, and Spark itself reads the text in the zone of whoever asks. Refusing it would refuse every such table of a Spark in UTC. The property supplies the missing fact.

**Review.** A model that reviewed it found the main claim sound: the text in the log does not give the zone. We had argued that a refusal would hit `deltalake`'s tables. It need not, since a commit names its engine. The tables of a Spark in UTC are reason enough.

**Later.** That default lost data, and [such a partition is now refused](bug-k14-partitions-with-no-zone.md).
