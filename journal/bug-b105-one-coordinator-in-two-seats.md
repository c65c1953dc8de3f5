# B105: a second name of a coordinator got a seat

**Found by** a model that tested the operator's tools.

**How it showed.** `replace-coordinator OLD localhost:PORT` named a coordinator that was already a member by its IP address. OLD lost its seat. After the next restart of one
coordinator, no quorum formed, and no log said why.

**Cause.** Nothing checked that the process which answers at a seat's address holds that seat. Its status was counted for both seats. The rules choose the last of several equal logs, which
was the second copy of that report. Its owner did not recognise that index as its own, and the others waited for it. Counting one process twice could also have made a false majority.

**Fix.** `Peer::ask_status` refuses a status whose node id is of another seat, and the poll logs the name to use. Every status passes there, so this covers the barrier and an alias in `--peers` too.
A cluster that has such a seat now treats it as down, and the seat can be replaced. `check_newcomer` also asks the newcomer which address it advertises, before anything is logged.

**Limit.** A start that needs every coordinator still waits for such a seat, as for any that is down.

**Cost.** None: the address travels in an existing reply.

**Tests.** `another_name_of_a_member_gets_no_seat` and `a_coordinator_that_has_two_seats_under_two_names_counts_once`.
