# A review of the fixes to the last known losses

A model that wrote none of them tested the fixes to B103, B261, B263, B284, B310 and B311 on real processes, and reviewed their arguments and tests. It read the fix to B212, and did not run HDFS. Its own fixes have had no second review.

## What it found

[B312 and B313](bug-b312-what-the-list-of-side-files-missed.md) have their own entry.

**B314: a join's own listing under a second name.** B261's fix deleted the comparison of catalogs' addresses, and looked up only inputs that a user had attached. So a join that listed a table under one name, and replaced it under another, erased its rows if it was made again in between.
Now every Iceberg input that a worker has listed is looked up. That costs a job that removes rows one more load of metadata for each. The test is `an_iceberg_input_that_is_made_again_after_its_listing_is_known_under_another_name`.

**B315: one foreign coordinator outvoted two true ones.** Every node restarted. One coordinator of three and both workers had the disks of an earlier cluster. Its tables were served with exit code 0, and the two true logs were set aside.
Among several logs, the rule took whichever cluster all workers named. That cluster must now also have most of the coordinators' disks, unless it has run on or the other logs have no witness.
The cost is that stray disks on two coordinators of three, or on one while another is down or empty, stop a restart until they are moved aside. The search is `foreign_disks_on_every_worker_and_a_minority_of_the_coordinators_do_not_win`.

**B316: a stray worker is silent until it matters.** Beside a worker of another cluster, one or two coordinators of three restarted as usual. A restart of all three waited, and every command named the worker and the remedies, both of which worked.
But `status` shows nothing of that worker beforehand, and the wait breaks promise 3 as it was worded. It is now a condition of that promise, and a known issue. It was [fixed later](bug-b316-a-stray-worker.md).

## What held

| Trial | Outcome |
|---|---|
| Six clients, always cut from the leader, for 130 s with 14 kills and pauses of leaders and followers | 727 joins committed with the right count, 239 failed their check as planned, and 243 drops. No other outcome, no table that should not exist, and at most 41 descriptors on a coordinator. |
| Rights through a relay | A reader could not drop, and a key could not revoke itself. A revocation ended a waiting join's connection, which exited with 3. |
| 24 failures on three disks with no bytes or inodes | 16 exited with 1 and 8 with 3. Drops and a coordinator's restart went on. With room all became final, and none ran after a `recover`. |
| A commit after 30 failures | It wrote none of their records again. |
| An upgrade from cf155d66, and then the loss of every coordinator with a worker away | Nothing was served before the choice. The ids that had failed before the upgrade stayed refused. |
| B261 after a `recover` | It conflicts, and now has a test. |

## The arguments

**[Two inputs that have always been empty](bug-k9-a-file-with-no-holder-in-sight.md#two-empty-inputs-and-no-flag).** The two histories are indeed the same to the cluster, so a rule must refuse both or accept both. Since workers may hold no file, no fix is possible that keeps the interface.
That is weaker than the proof for workers that never started: a refusal would be safe here, and it is the interface that forbids it.

**[B103 with no true node answering](bug-b103-foreign-disks-outvote-running-nodes.md#the-second-case-is-k3)** is K3, and its proof holds. But that was not all that was left of B103, which had said "no worker", and not "no node".
One part of the gap was B315. In the other, most coordinators and every stable worker that answers have the earlier cluster's disks, and a coordinator with the true log answers too. On real processes the earlier tables were served, and the true log was set aside.
With the names exchanged, that is one stray disk on a coordinator, which `one_coordinator_with_a_foreign_disk_does_not_stop_the_other_two` and the audit's `younger_clusters_disk` demand should stop nothing. So this is a trade, like K3's first exception, and no impossibility.
The guarantees denied the case. They then listed it as K3's fourth, until it was [fixed](bug-k3-an-overruled-coordinator.md).

## The tests that changed

| Change | Verdict |
|---|---|
| Partial recoveries give up the absent disks | As strict. Each keeps its assertions, and `recover_without` adds one. |
| The audit's operator does so too | As strict. It gives up only workers that the round has stopped or destroyed, and the fourth try is for the new question. |
| The audit accepts a recalled failure | Stricter about forgetting, but it missed a job that commits *after* its failure was recalled. That check and its story are now added. |
| Three names moved from "left out" to "refused" | They assert the opposite, so this is a change of the product, and not of strictness. It is right, since nothing tells those files from rows. |
| The search for foreign disks | Stricter, since it only drops a condition. It had no case without a true worker, and so missed B315. |
| The Iceberg alias has another address | Stricter for attached inputs. No test had an alias that a join lists itself, which hid B314. |

## The known issues

By reading, no entry but K3 is a lost commit, a wrong row or a false outcome. The missing copy of [K64](bug-k64-a-copy-reported-missing.md) was most likely a false warning, but that is not proved.
Some wrong answers are not on that page, since they are assumptions or documented rules: K9's empty inputs, rows in a file that is named as a side file, and a rewrite in HDFS of a table that an earlier release attached.

Of the 78 scripts that showed earlier bugs, 76 hold on a release build that has every fix above but B315's. Those for K6 and for B45's second case give no verdict, as before, since their fixes took their triggers away.
