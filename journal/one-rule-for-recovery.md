# One rule for recovery: ask, and record the answer

Code: `client/src/recovery/naming.rs` and `inventory.rs`, `worker/src/blank.rs`, `catalog/src/recovery.rs`.

## The problem

Three bugs in `recover` had outlived several fixes each: [B100](bug-b100-recover-believes-an-unconfirmed-record.md), [B179](bug-b179-the-new-name-of-an-attached-version.md) and, newly found, [B230](bug-b230-recover-trusts-blank-disks.md).
Each came with a proof that two histories leave the same disks. Every earlier fix picked one of the two, and so broke the other, as in [B196](bug-b196-a-backup-disproves-true-drops.md).
A model that triaged the known issues pointed out what the proofs take for granted: that the command must decide. In each pair of histories the doubt itself is visible.

## The rule

Where disks are blank or disagree, the plan has no steps. The report prints a command for each answer, and workers record the answer.

A version gets its name unasked in two cases: the catalog has followed it since its commit, or it is this cluster's only claimant and no record casts doubt on it.
That replaced four guesses: the order of two manifests, the times of release 0.1's files, a correction of that order for migrated tables, and an assumed age for a table with no manifest.
The first three now only sort the report. The correction was deleted at first, and the report then called the wrong version the latest.

## The options

They were compared on paper, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What happens until the operator answers? | Nothing is recovered. | To serve the other tables, with the disputed versions as `NAME.VERSION`, needs a command that renames tables. A nightly job could also take the free name meanwhile, and its version would then win for good. |
| Which records of drops are doubted? | Only those that an earlier release wrote. New ones are named `JOB-settled`. | To doubt every record that some worker lacks would ask whenever a worker was away during the replacement of a small or attached table, which is ordinary. To compare the workers' log positions would spare some questions, but is a guess again. |
| Is the later of two manifests believed? | No. | It is right for manifests of c19fc0fc and later, but 48ea14f5 wrote the same format for entries that the log then lost. A new field would only spare a question after a loss in the middle of a replacement. |
| Where is the answer kept? | In empty files, `recovered/JOB-renamed` and `JOB-kept`, which travel as the records of drops do. | A manifest with the new name needs room, and can overwrite the only whole one. That was B179's undone fix. |
| How does the operator name a choice? | By version. | A table's name would have to be quoted for the shell in the printed command. |

Marked records were also part of the fix that caused B196. There a mark served to disprove other records. Here it only proves itself, and an unmarked record is never disbelieved without asking.

An unmarked record is believed if every worker answers and either all have it, or the version cannot be whole anyway. While a worker is away it is neither believed nor handed on, since the catalog would hand it on as a marked one.

## What it costs

- Coordinators that are lost between the storing of a new manifest and the record of the replacement now lead to a question. The later version used to get the name.
- The new folder voids each worker's receipt once, so after the upgrade it takes over the catalog's records again, under their marked names. That is at most 10,000 empty files. From then on no old record matters that the catalog still knew.
- The leader's heartbeat has one more byte, and each answer as a witness one more `stat`. Nothing was timed.

## What is left

An absent worker at first gave a partial recovery that could serve a replaced version, which was [B284](bug-b284-absent-workers-stop-a-recovery.md).
Empty coordinators still take the cluster that most workers name. They first asked only if a worker of the other cluster was on the first one's list, which was [B280](bug-b280-what-the-rule-for-recovery-missed.md).

## The tests

`client/src/recovery/disputes.rs` runs the plan on all 27 ways in which three workers can have no record, an old one or a marked one, and on each answer followed by another recovery. `end-to-end/tests/binary/choices.rs` has the real processes.
The simulator has no recovery.

The state of the catalog first went to workers in an order of its own, at the start of each session. That one message shifts the simulator's random draws, and three of its tests then failed, none of them about recovery:
`a_full_disk_may_take_longer_than_the_stall_timeout_to_hand_over_the_last_segment`, `every_promise_holds_when_segments_are_accepted_as_soon_as_they_are_written` (seed 600000297 hangs), and seed 90001690, in which `rival-0` hangs beside other jobs.
The state now rides on the heartbeat, which also needs no broadcast at the end of a recovery. That explains none of the three: the shifted runs are as legal as the usual ones, and were not looked into. `runs/recovery-with-an-extra-order.patch.xz` has that design, and applies to 12a6999c.
