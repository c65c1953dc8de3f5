# B187: `sql` gave up after 14 s, whatever its `--stall-timeout`

**Found by** a model that checked a record of clients' requests against the promises. Two of its fault runs met it by chance.

**How it showed.** The quorum was lost for 20 s as 30 commands with `--stall-timeout 90s` started. In two runs, 22 and 25 statements failed. No `join` did.

**Cause.** A statement is compiled in the client, which asks the leader for its status, its tables' names and each table's columns.
It used the calls of `status` and `tables`, which belong to no job and wait 14 s.

**Fix.** `Compilation` is given the timeouts of the job's first request, and uses them for all four lookups. A dry run keeps the 14 s.
Putting the job's timeout in the `Client` would be shorter, but a command that has already waited its stall timeout would then wait as long again to drop its temporary tables.

**Test.** `a_statement_waits_its_stall_timeout_to_look_up_a_table` stops all coordinators for 18 s between a listing and its lookup.
