# A changed lookup redoes only the rows that use it

## The problem

The record had one hash of each lookup's files. So one changed depot of 600, or the same depots dumped again, made the night full, at 1.4 times the CPU of `--replace`.

## The design

Each lookup has an index of (class, digest), as the small table has, by one of its keys. A tally against it leaves the keys whose rows have changed, the deleted ones among them. If there are none, the night goes on as usual.
What follows depends on where the key comes from (`rows/resolved/lookup_keys.rs`).

| The key is | Then |
|---|---|
| a column of the small table | One more scan of that table lists the classes of the rows that have a changed key. They are dirty like any others. |
| a column of the big table, which the result has | The changed keys go into the dirty set under another seed. The strike and the join both take a row if its join key *or* that column passes. |
| computed, cast, from another lookup, or not in the result | The night is full, and says so. |

In the second case the small table is shipped whole, since nothing has listed the partners of those rows. Rows come from the big table's files, and lone rows are all found again.

A statement that named its lookup first, as in `scans LEFT JOIN depots ... LEFT JOIN parcels`, was planned as two stages, so every night was full. The planner now makes that table a lookup after the next join, if that join reads nothing of it (`sql/flow/joins.rs`).
An inner join before an outer one is still two stages, since it may leave far fewer rows to shuffle.

## Options not chosen

| Option | Why |
|---|---|
| Make the *classes* of the big table's users dirty, as for the small table | A depot has 0.17% of the scans, but every popular parcel passes through it. By the keys' distribution that redoes over half of the table. |
| A map of the result by the lookup's key | It would work with no set, but every file has every depot, so it saves no reading. Without it, a night that needs [maps](maps-and-lists.md) is full if such a lookup changes too. |
| Keep the lookup's old rows, and put the changed keys in a predicate | The leader would have to read rows, and the list has no bound. |

## The model

It is the one of [rewritten files](old-rows-in-new-files.md#the-model).

| Refuted rule | Histories wrong, of 1,000 |
|---|--:|
| Only the join tests the lookup's key | 446 |
| Only keys that exist tonight can have changed | 317 |
| The small table's users need not be listed | 205 |
| They suffice for a null-safe key too, though an unmatched big row looks up a null | 37 |
