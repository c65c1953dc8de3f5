# An attach wants to see every file twice

## The problem

Three workers had one file each, and the disk of the third was not mounted yet. `attach` gave two rows of three, with exit code 0 and no warning.
[An earlier entry](bug-a2-a-worker-that-never-started.md) proves that this cluster cannot be told from a whole one whose third worker rightly has no file, and concludes that no fix is possible.
The proof is right and the conclusion is not. It takes for granted that the whole cluster must be accepted with no flag. If both are refused until the user says which one it is, nothing is left out in silence.

## The options

| Rule with no flag | The three workers above | Two copies of each file, one disk missing | Two copies, nothing missing |
|---|---|---|---|
| as before | **2 rows of 3** | refused if the folder is empty, else accepted whole | accepted |
| `--min-workers` is compulsory | **2 rows of 3**: the worker runs | as before | needs a flag |
| refuse a worker that has no file of the table | refused, but not if the worker never started | refused | refused if any worker holds nothing, which the interface allows |
| `--min-copies 2` is the default | refused | refused | accepted, but so is a cluster with one worker **down**, whose single files would be lost |
| **every file is seen twice, and every worker has listed** | refused | refused | accepted |

The fourth looks like the fifth, and is weaker than what it replaces: `--min-copies 2` is the user's word that every file has two copies, and the files that were seen prove nothing about one that was not.
So the new rule only adds a refusal. The rows of this table come from the rules, and the last from a search of all 3,375 layouts of three files on four workers in `leader/src/jobs/attach/evidence.rs`.

## Details

- The check comes last, after the files' schemas are unified. In the first version it came with the other checks of copies, and a folder of single files with clashing schemas would have been told to pass a flag that then only led to the real error, with another exit code.
- `--allow-absent-workers` accepts an incomplete table, so it turns this refusal into a warning too. `--min-workers` and `--accept-input` say nothing about disks, and do not lift it.
- A cluster of one worker gets no exemption, since the second may be the one that never started.
- A join with no cluster states one copy itself: its only worker is in its own process. The workers of `lazyjoin local` share one `--input`, so each sees every file. Hosted workers have no `--input`, and a URL is listed by its store.

## What is left

A file is missed if all of its holders are absent without a history and share no file with a worker that is present, as with a mirrored pair. The earlier proof holds for that, and refusing it would refuse every layout. It is an assumption in the guarantees.

## The tests

The three expected failures in `cli/tests/binary/attach_inputs.rs` are now ordinary tests. Tests that place one copy pass `--min-copies 1`, also those that expect a refusal for another reason, so that this rule cannot stand in for the one that they check.
