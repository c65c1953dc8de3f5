# K24: jobs on several large tables that hang fail late

This is open. **Found by** a model that [attacked the giving way of tables](bug-new-metadata-kills-every-worker.md#the-attack-on-giving-way). With a stall timeout of a minute, a scripted job fails after nine minutes instead of three.

**Cause.** A small worker holds one large table's metadata at a time. One that is silent is dropped for another, and its reading counts as progress when it is done again.

**Options.** These were reasoned about, and none was built.

| Option | Against |
|---|---|
| Do not count the repeat | That was the earlier rule. It failed two of eight healthy attaches, whose store was 20 s late. |
| Add up the silences of the dropped tries | A table that is 100 s late is dropped after 4, 8, 16, 32 and 64 s, which is more than 120 s. |
| Never drop a silent table | A sound table then waits a stall timeout for each dead one ahead of it. |

**Why one stall timeout cannot be met by timers.** A table that hangs looks like one that answers just within the timeout, until a request for it has been held for that long. A held request keeps its memory.
So with one place and N such tables, the last cannot be told from a healthy one before N timeouts. A real fix must let a request wait without its metadata, as [K37](bug-k37-large-tables-wait-for-each-other.md) needs too.

**Test.** `work_that_a_worker_drops_for_lack_of_room_is_progress_again_but_not_for_ever`. Its expected failure contradicts its first assertion, since the leader sees the same in both cases.

A model that reviewed this could not fault it.
