# Spark reads a table from its holders

**The problem.** Spark could read a cluster's table only [through S3](serving-tables.md), which takes three more jars and a trust store, and sends most bytes over two links.
A model that moved a pipeline to lazyjoin wrote its own `mapInArrow` around `cat --segments`. That had no version to hold on to, and no filter.

## Who decodes

| Option | Verdict |
|---|---|
| A Hadoop file system over the wire protocol, under Spark's Parquet reader | The protocol, failover, checksums and deletion vectors would all be written again in Scala. |
| A Python data source | Every batch would pass through a Python worker, and it would not serve Scala or SQL. |
| **One `lazyjoin cat` for each task, as for the plugin's own results** | The reader of Arrow streams, the translator of filters and the sharing of segments among tasks were there. Each task starts a process and fetches the table's list of files, so there are at most about 10,000 tasks. |

Spark applies every filter again. Only comparisons are passed down, because an expression that overflows fails in lazyjoin, where Spark may wrap.
A filter on a `CHAR` is not passed down either: the scan pads such values and the stream does not, so `code <> 'a'` would have dropped rows that Spark keeps.

## Types

Spark's Arrow vectors take one layout of each type, and no dictionary or unsigned integer. The command casts to the table's Delta schema, so both ways of reading give the same types.
Arrow's cast from nanoseconds drops digits with no error. So those are cast back and compared, and a difference fails the query.

## One version

Tasks start long after the plan, and a refresh may commit in between. Gateways had leases, but only a node's key could take one, and workers served a replaced version only to nodes.

| Option | Verdict |
|---|---|
| No lease: the query fails, and the user runs it again | A read of hours would seldom end. It is what a reader's key still gets. |
| Give Spark a node's key | That key can retire workers and read shuffle data. |
| Let every key lease | A dashboard's key could keep a day of replaced versions on the disks. |
| **Let a client's key lease** | It can already fill the disks by loading. Workers now serve a version for as long as it is named or leased. |

Tasks renew the lease, and the driver does not. A frame that a notebook has forgotten would otherwise hold a version for a day.
So a query whose tasks all wait in Spark's queue for longer than the lease fails, if its table was replaced.

## A slow holder

The driver gives each holder an equal share, so one slow link set the time of the whole read. That is the very problem of an even join.
The leader's rates are no help, since it measures links only while joins fill them. So each task now takes one chunk from a file's other holder too, and stays there if that is 2.5 times as fast.

`testbed reads` had five workers and five executors at 100 Mbit/s, and a result of 400 MB. These are development builds on a busy machine, over the time that the bytes take at the links' summed rate:

| | Healthy links | One worker at a tenth |
|---|--:|--:|
| Each task stays with its holder | 1.23 | 8.70 |
| **It leaves a slow one** | 1.19, 1.17 | 2.40, 2.34 |

The links that are left would allow 1.22. The rest is the first chunk that each task takes from the slow holder, which counts for less in tasks of more than these 27 MB.

## What stands in the way

The manifest has no statistics, so the driver rules files out only by their folders. A filter on another column starts a task for every file, which reads its last 64 KiB.
