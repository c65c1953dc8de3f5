# B75: a vacant seat blocked every start that needs all coordinators

**Found by** a model that tested the operator's procedures.

**How it showed.** `replace-coordinator` was interrupted between its two entries, and the two remaining coordinators restarted. A cluster with no stable worker never
started again. One that had lost too many workers could not be recovered. Repeating the replacement needs a leader, so there was no way out.

**Cause.** Three rules ask whether every coordinator is present: the unverified bootstrap, `detect_loss` and `init`. Each compared the number of reports with the number of
seats, and a vacant seat never reports.

**Fix.** All three now ask `Evidence::are_all_present`, which does not wait for a vacant seat. The seat still counts towards the size of a majority. Nothing stored
changes, so a cluster that is stuck starts on the new build.

**The simple fix loses commits.** A coordinator adopts a membership only after it has applied the entry. It can have logged the second entry and still show a
vacancy, while the newcomer has confirmed commits with the third coordinator. If that one's disk is lost, only the newcomer has them. The model check finds this loss (`IgnoreTheSuccessor`).

Waiting whenever a log has filled the seat would only move the hang: if both coordinators crash before they adopt that entry, nobody polls the newcomer.
So a pending coordinator asks the successor that its log names. If that has the later membership, it is adopted. If it answers without it, it has never voted, or has lost its
disk, and counts like any coordinator that is present with an empty disk. If it is silent, the error names it.

**What cannot be told.** If every remaining disk is a copy from between the two entries, nothing names the newcomer. It is heard if it runs. If it is down, the others go on, on the
same conditions as with copies from before the replacement. That state is, byte for byte, the one in which they must start.

**Cost.** One more status call every 50 ms, only while a coordinator is pending with a vacancy that its log has filled.

**Tests.** `quorum/tests/cluster/replacing.rs` restarts after each step. `nothing_confirmed_is_lost_in_the_middle_of_a_replacement` adds both states to the model check, for three and five coordinators.
