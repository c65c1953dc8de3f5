# B25: an unchanged refresh asked no holder

**Found by** a model that recorded a cluster under faults, and checked the record against the promises.

**How it showed.** Both holders of a file died, and a refresh five seconds later exited with 0, `unchanged` and `two_racks`. The table could not be exported.
The same happened long after the deaths if the leader had just changed, and with one copy if the second rack was down.

**Cause.** The only test was that some holder of each file was not yet declared down. That was meant to decide whether to wait, and it also permitted success.

**Fix.** Such a refresh now has a runner, `jobs/unchanged.rs`, which goes by [the same rule](when-a-copy-counts.md) as a commit. Holders read their copies, short files are copied, and a lost file starts a full join.
The catalog refuses `LeaveUnchanged` unless every file has enough confirmed holders.

| Option for a table that is short of copies | Verdict |
|---|---|
| Succeed, with a warning | The exit code would still be wrong. |
| Wait for the background repair | That begins only once a worker is down, and makes few copies at a time. |
| Commit a new version by adoption, as after a change of `--copies-across` | It needs the least code, but it reports `incremental` and ends readers' streams though no row has changed. |
| Copy under the table's own names | Built. The holders are taken from the catalog at each review, since only that knows which copies are being trimmed. |

The refresh can now wait, so its table can be dropped or replaced meanwhile. The runner then decides again, and adopts the files as any refresh would.

**Cost.** One round trip to each holder, and [the reading of both copies](bug-w12-a-refresh-keeps-a-rotten-copy.md). With only one rack left, such a refresh fails at its stall timeout, as other jobs do.

**Tests.** `an_unchanged_refresh_first_copies_the_files_of_a_dead_holder`, `an_unchanged_refresh_fails_while_the_second_rack_is_away` and `a_refresh_joins_again_what_has_just_lost_both_holders`.
