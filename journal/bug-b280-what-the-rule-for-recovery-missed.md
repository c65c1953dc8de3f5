# B280 to B284: what the rule for recovery missed

**Found by** a model that had not written [the rule](one-rule-for-recovery.md), and ran its author's doubts on real processes. Each case below was seen once, by script.

## B280: a worker that the larger cluster never had

An earlier cluster had two workers, and the present one has three. The coordinator was lost, and two workers started on the earlier disks. `recover` exited with 0, and served the earlier table's 100 rows in place of 777.

`detect_loss` left other clusters' workers out of its list, so the command asked about one only if the chosen cluster listed its address. That filter is deleted.
The command also waited its whole `--stall-timeout` for a worker that had already answered from a foreign disk, and now asks at once.

**Cost.** A stray worker takes one `--accept-lost-disk`. The unit test that counted two workers of three now counts three.
**Test.** `a_recovery_asks_about_a_worker_that_the_larger_cluster_has_never_had`.

## B281: a disk stopped being blank too early

Two workers with the only manifests of twelve tables restarted without their disks, and joined the working cluster. The coordinator was lost right then. `recover` exited with 0, and mentioned none of the twelve.
The leader sends eight manifests a second, so with a thousand tables the window is two minutes.

The heartbeat now says that the cluster is whole only while each table has a manifest on some worker that has listed its store since its session began. A disk stays blank until it hears that.

| Option | Verdict |
|---|---|
| Stay blank for a fixed time | No time is enough on full disks, and every new worker would pay it. |
| An order to that worker once it has its share | Extra orders shift the simulator's runs, and the manifests may rightly go to others. |
| Stay blank while any table has no manifest in sight | Chosen. When one disk is replaced the others have the manifests, so it is never marked. Of several, the question names only those that came once the last manifest was out of sight. |

**Cost.** A disk that joins during a change of leader is blank until the workers have listed their manifests. The leader goes through the lists twice a second, and at the start of each session. That was not timed.
**What is left.** The records of drops are not waited for. A worker asks for them when its session begins, and they come 512 to a round trip, latest first. By reading, a loss of every coordinator within those trips is not asked about.
**Test.** `a_disk_that_joins_a_working_cluster_is_blank_until_every_table_has_a_manifest_again`.

## B282: an empty volume counted as mounted

[K9's rule](bug-k9-a-file-with-no-holder-in-sight.md) spared an empty `--input` that is a mount point. But a container's volume is one even if the host's disk was never mounted. With two such bind mounts, `--min-workers 4 --min-copies 2` committed with no warning. The exception is deleted.

**Cost.** A new, empty disk needs `--accept-input` once too. The simulator's empty inputs now say that they were seen being emptied, so it still does not exercise this rule. At first that went for inputs that a fault had wiped too, which hid the gap that those leave; a model's review noticed it.
**What is left.** An unmounted `--input` with a file or an empty subfolder in it passed too, and still does. It equals the input of a worker that holds other tables only, and to ask about every empty table folder would refuse each small table every night.
**Test.** `an_input_that_has_always_been_empty_is_unproven_until_it_is_accepted_even_if_mounted`.

## B283: the right coordinator was late

This is [B103](bug-b103-foreign-disks-outvote-running-nodes.md) with the third coordinator started after the others. Two coordinators and both witnesses of an earlier cluster formed a quorum, although a third worker was calling with the present one. They served the foreign table, and the late coordinator set its right log aside.
Two first tries did not show it. There the dissenting worker was one of the earlier cluster's three or five witnesses, and too few were left to vouch.

It had been made an assumption, since the other cluster's restart beside a stray worker looks the same. That is true, but it was true of B103 too: the disagreement is in sight, and the absent coordinator can settle it.
So coordinators that have all restarted now wait for the absent one while a stable worker names another cluster.

**Cost.** A restart needs an operator if a coordinator is down and a worker has a stray disk, both at once. The message names the two remedies.
**What is left.** If all coordinators answer and none has a right disk, the other cluster is served, provided that most of its witnesses have its disks. No log is left to wait for, and to stop there would let one stray disk among 400 block every restart. We took that for a trade, and [later stopped there too](bug-b103-foreign-disks-outvote-running-nodes.md#one-workers-objection-is-enough).
**Test.** `foreign_disks_never_win_against_a_worker_while_a_coordinator_is_absent`, in the quorum model.

## B284: absent workers

One worker of three missed a replacement, and was the only one started after the coordinator was lost. `recover` exited with 3 and named the other two. `tables` then listed the replaced 100 rows with exit code 0, also after those workers were back, until a second `recover`.

Only the operator was told, and readers were not. The absence is in sight, so the rule [now asks here too](bug-b284-absent-workers-stop-a-recovery.md).
