# B230: `recover` took blank disks for workers that knew nothing

**Found by** a model that triaged the known issues. One worker of three missed a replacement. The coordinator was lost, and the other two workers started without their disks. `recover` exited with 0 and served the 100 replaced rows in place of 777.
[B121](bug-b121-a-second-recovery-trusts-the-first.md) had the same history, and mended only the second run.

**Cause.** An empty listing counted as an answer.

**Fix.** A worker says whether its disk is blank, and nothing is recovered until it has its own disk back or the operator passes `--accept-lost-disk`. So it is with a disk of another cluster. This is [the one rule](one-rule-for-recovery.md).

| Sign of a blank disk | Verdict |
|---|---|
| No manifest, file or record | In a large cluster with few tables, most workers rightly have none. |
| No witnessed position | The first `recover` forms a quorum, which gives the disk a position. A second run would then trust it. |
| No list of workers, or no receipt for the records | Earlier releases wrote neither, and a partly recovered catalog hands out both. |
| The file `blank.lazyjoin`, written just before the first position unless the leader's catalog is whole | Chosen. It also holds for a disk that arrives after a partial recovery, and removing it records the operator's answer. |

The first design asked only about blank workers that another worker lists. But the one old disk may be from before the others joined, so every blank worker counts.
To let one blank disk pass, since two workers witness each drop, was rejected too: on full disks a commit rests on a single manifest.

**Cost.** A loss of all coordinators together with one worker's disk now takes a flag.

**What is left.** A disk stops being blank when it joins a whole catalog, and has that catalog's records and manifests only some seconds later. A loss of every coordinator in between was not asked about, which was [B281](bug-b280-what-the-rule-for-recovery-missed.md).

**Tests.** `a_recovery_serves_nothing_while_workers_run_on_blank_disks` and `a_disk_that_arrives_blank_after_a_partial_recovery_is_asked_about_until_it_is_accepted`, in `choices.rs`.
