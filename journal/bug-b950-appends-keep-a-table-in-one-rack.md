# B950: a stream of appends keeps a table in one rack

**Found by** a model that tested the release binary. It is what [B755](bug-b755-an-edit-changes-the-rule-for-copies.md) left.

**How it showed.** One of two racks went down, and a feed of one row a second went on with `--copies-across machines`. A minute after the rack's return, the table's four large files were still in the other rack alone, and `status` listed it as short. Without that rack it could not be exported.
With the feed on another table, the repair took 5 s. It takes files whose copy is slower than the gap between two commits.

**Cause,** from reading. The commit leaves the table's own rule to repair. Repair copies a file under the present version's name, and each commit abandons that copy. The edit itself wants only its job's rule.
It also links only the earliest two holders that meet that rule, so it would drop a repaired third copy which has not been trimmed yet.

**Fix.** While the table's racks are attainable, an edit wants them for every file (`aim_of`), and links a pair that meets them for choice. It settles for its own rule, once and for all its tries, when a copy has nowhere to go, has failed three times, or has stood still for half the stall timeout.
The catalog still demands only the job's rule. To carry a repair over from one version to the next was not built: the old name is deleted under the copy.

**Tests.** `appends_across_machines_bring_their_table_back_into_two_racks`, and for the settling `an_append_across_machines_does_without_a_rack_that_takes_no_copy`.

**Cost.** The first such edit after a rack's return waits for its table's repair, as one without the flag does. Beside a rack that is up but silent, each can lose half a stall timeout.
