# The loosened tests of 8c22211a

A review listed 27 tests that had become looser before 8c22211a. This is each one's state in the unreleased 0.2.0, as a model read it from the changes since. It restored three itself, and no other reviewer has checked those.

## Restored

| Test, and the commit that loosened it | Today |
|---|---|
| The audit's count of copies, ff9d5b0b | It finds a result's files by the version and sizes that `segments` lists, and compares their bytes between workers. It knew them only by an export's bytes, and so counted 1 in 196. A short run now counts dozens, and one that counts none has no verdict. With one copy of a result deleted by hand, it reports P27, where the old audit found nothing. Its mixtures and S3 races are as thin as before. |
| The fleet's check, 02c0ef3f | Each worker watches its store from the commit until rebalancing ends. A segment fails if it had under two machines for more than about a second. On one machine, two scenarios passed, and a copy that was hidden for 3 s failed. It has not run on separate machines, so U29 stays unexplained. |
| Untidy histories, 085378f2 | There are six again. |
| Few files, 947896ee | Both copies of each file must keep their inodes. |
| A small `DELETE` or `UPDATE`, 8c22211a | It changes rows of the largest file, and may write one row. |
| The `results` oracle for a replicated attach, ab43c529 | Each holder must have shown its copy to this job, and a lost copy counts for 25 s. Simulated users delete files. |
| The `copies` oracle, ab43c529 | A trim needs a reading of those very bytes, from the last 25 s. |
| Seed 85000396, a345efa8 | The script `moves-outlast-the-settling` pins it. The oracle now allows a third copy of a file that is moving. |
| Three failing seeds, edf3ff86 | `seeds.rs` pins them. Two must hold with eight timings, and 60100147 is an expected failure of A8. |
| The extra order, cd3b4d47 | Its two seeds are pinned, 600000297 as an expected failure of N4. The hand-over of a full disk was not looked at. |
| `gives_back`, 07e7c95c; a sender's memory, 365b8889; `verification.rs`, 9284a9bd; the audit's cuts, 484e46e9 | These had been mended by 8c22211a. |

The audit now searches the disks twice where it counts a result or looks before a read, and takes a copy that either search found. One search can miss a moving file at both ends. A lack that ends between the two is not seen.

## Not restored

| Test, and the commit that loosened it | Today |
|---|---|
| The liveness oracle's first readings, 9284a9bd | **Looser still:** a second check of that oracle now takes them for progress too, and repairs of its table count for an edit. A refresh that crawls on one slow disk passes, which is the known issue A8. |
| The liveness oracle's surplus copies, ab43c529 | As it was, but for moving files. |
| The `results` oracle's links and cells, 9284a9bd and 1ffcc210 | As it was. A new oracle holds edits against one serial order. |
| The `readings` oracle, 78310dac | It times a pass by each link's own reading, and still allows the slowest answer. |
| Partitioned joins and `BadJoin`, d65954e2 | As it was. |
| The fuzzer of matchers, db45c870 | As it was. |
| The wait in `replicating.rs`, 947896ee | As it was. It is sound, since the owner may get the second managed copy. |
| `--target-file-size`, 534c39ff | There is nothing to restore. |
| The audit's exit code 3 and its operator, e1a5c157 and others | As it was. |
| Two tests that expect a wait, cbc1e5bc and a7817a52 | Not looked at. |
| `exp` and Havana, 7a383435 and 7b12d213 | The Azores still stand in. The rest was not looked at. |
| The model's input and two tests that ran alone, 6582d7c5 and cf155d66 | The input is as it was. The two tests now reserve a quarter of what they did. |
| Ignored cases, K53 and K59 | 37 are ignored, where 32 were. |
