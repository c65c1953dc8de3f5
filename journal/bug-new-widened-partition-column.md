# New: a Delta table was refused as corrupt once a partition column had been widened

## How it showed

Spark changed a partition column from `date` to `timestamp_ntz`. Every join of the table then failed, and advised repairing or removing a sound file.

## The cause

The log keeps the old partition values, and a timestamp's text had to have a time of day.

## The fix

A date is read as its midnight in a column of timestamps. Inferring the types of folders has not changed.

## The test

The table `widened-day` in `every_table_has_the_rows_that_its_writer_reads`.

## What it cost

Nothing.

## The attempt to break it

An independent review ran the test ten times on a loaded machine, and it passed each time. The test only gained a table.
Six new random histories of Spark's Delta tables, with widened columns and partitions, were read as Spark reads them. They do not widen dates.
