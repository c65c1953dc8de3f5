# B1014: after `recover`, the repeat of a write to Delta exits with 2 if its input was dropped

**Found by** a model that tested the release binary. It is open.

**How it showed.** A staging table is appended to a Delta table, and then dropped. The repeat exits with 0. After `recover` it exits with 2 and says that there is no such input, though that code promises that the id has published nothing. An append to a table of the cluster is reported as committed. It is [B752](bug-b752-a-repeat-into-a-store-after-recover.md) in another form.

**Cause,** from reading. No manifest tells of a job into a store, so the repeat is a new job. Its inputs are looked up before its table is asked for the commit.

**The test** is `a_repeat_into_delta_reports_its_commit_after_a_recovery_and_a_drop_of_its_input`, which is expected to fail.
