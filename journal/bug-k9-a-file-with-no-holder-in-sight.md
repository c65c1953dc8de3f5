# K9: `attach` misses a file of which it can see no holder

**Found by** a model that reviewed [the rule of two copies](attach-needs-two-copies.md#what-is-left). Two workers mirror each other and have never started, or have never had their disks mounted. `attach` exits with 0 without their files.

**Cause.** Nothing states which files a folder should have. The cluster knows only what workers have shown it.

## No fix is possible

Take two histories. In both, workers 1 and 2 have the file `a`, and the user runs `attach t t`.

1. There are no other workers.
2. Workers 3 and 4 have the file `b`, and have never started.

No argument, disk or message of a running process mentions 3 or 4, so each does the same in both. The first is a whole cluster with every file twice, and its attach must commit `a`. So the second does.
For disks, let 3 and 4 run in both, with an empty `--input`. In the first that is all they have, and in the second `b` is on a disk that has never been connected.

The like argument for single copies was escaped by refusing both histories. That fails here: any cluster that is accepted can play the first part, since a pair can be added to it unseen. So a rule is safe only if it accepts nothing.

| Other knowledge | Why not |
|---|---|
| Make `--min-workers` compulsory | It refuses every attach of today's scripts, and does not cover the disks. |
| Refuse a worker with no file of the table | A small table rightly lies on few workers, and it does not cover workers that never started. |
| Look for gaps in the files' numbers | The missing files may be the last, and Spark leaves gaps. |
| Condemn the table when `b` appears | The answer has been given, and `b` may rightly have come after the attach. |

A user who knows the number of workers can state it with `--min-workers`, and a disk that was ever seen is missed.

**Test.** `an_attach_misses_no_mirrored_pair_that_has_never_started`, in `cli/tests/binary/attach_inputs.rs`, is the second history, and is expected to fail.

## Review

A model that reviewed it, by reading, found that the proof holds. Only a statement by the user can name a holder that was never seen.

## Inputs that have always been empty

A model that triaged the known issues showed that `--min-workers 4 --min-copies 2` passed with no warning while two of the four inputs had never been mounted. The proof overlooks that those workers are in sight, so the attach can ask.

| Rule | Verdict |
|---|---|
| Refuse every input that has always been empty | The documented interface lets a worker hold no file, with no flag. One such input cannot hide two copies either. |
| Refuse two of them | It still refuses a script that gives every worker an `--input` and has files on few, as any small table on a large cluster does. |
| Count them as gaps once `--min-copies` is 2 or more | Chosen. That flag is a count of how many workers may be missed, and it was miscounting. `--min-copies 1` already vouches that no disk is missing. |

With no flag, two such inputs give a warning, and the case stays an assumption of the guarantees. A folder that the worker saw being emptied is not counted. Nor at first was a mount point, which was [B282](bug-b280-what-the-rule-for-recovery-missed.md).

`--accept-input` is needed once. The history of an input has a fixed encoding, so the answer is kept in a state that it could not have before: a path, and no files ever seen.

**Tests.** `an_attach_that_states_its_copies_misses_no_mirrored_pair_that_was_never_mounted`, and a search of 3,375 layouts with every set of dead and unmounted workers in `evidence.rs`.
The test that was expected to fail keeps only its half with `--min-workers`, since the other half is proved impossible. The simulator's inputs are never unmounted, and now say that they are mount points.

## Two empty inputs and no flag

We looked again at whether the warning hides a wrong answer under defaults. It can: if both machines of a mirrored pair have never had their disks mounted, `attach` exits with 0 and lacks their files. We judge that no rule on the cluster can end that.

1. Workers 1 and 2 have the table's files. Workers 3 and 4 were given an empty `--input`, for tables to come.
2. The same, but that folder is the mount point of a disk that has never been mounted.

Every listing, history and message is the same in both. The first is not merely likely. The interface that scripts rely on says that workers may hold no file at all, and that `attach` registers the files which lie under the inputs, so it must exit with 0. Then so does the second.

This differs from the cases in which `recover` asks. Those follow a disaster, and no interface promises their success. To ask here, even once, would fail the first attach of every cluster that has two spare workers.
The triage's remedy is built for the user who states `--min-copies`, since that flag makes a claim which the empty inputs could break.

One source outside the cluster could tell some of these histories apart: an `/etc/fstab` that lists the folder, while nothing is mounted there. It is absent in containers and with mount units, so it would narrow the case and not end it. It was not built.
A model [reviewed this argument](review-of-the-last-known-losses.md#the-arguments), and found that it holds as long as the interface does.
