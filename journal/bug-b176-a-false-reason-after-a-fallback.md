# B176: a refresh blamed the statement for a change of plan

A model that tested [K34's fix](bug-k34-a-lookup-too-large.md) noted it. After a refresh had started over without its lookup, a dry run of the same statement said that "the join's keys, kind, columns or filter on the big table have changed".

The table's record has the plan that made it, and the next request begins with the plan that has the lookup. The same happened whenever a table shrank enough to become a lookup.
There is now a reason of its own for a record with other lookups, or of a query that cannot be refreshed in part. It cannot say which of the two changed, the statement or only its plan, since a record does not keep the statement.

**Cost.** The catalog's log has one more kind of reason.

`a_lookup_that_proves_too_large_becomes_a_large_join` asks for the dry run, and fails without the fix.
