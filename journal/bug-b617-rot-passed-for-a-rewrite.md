# B617: a flipped bit passed for a rewrite

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** One bit flipped below the file system of an `--input`. A read noticed, and the cluster made a second managed copy. The next `attach --replicate` took the damaged bytes, deleted both sound copies and exited with 0. The next join had a wrong row.

**Cause.** An owner whose disk was recognized was believed about any file with other bytes. Nothing asked whether anyone had written it.

**Fix.** Each described file now comes with its inode's times. A landmark has the latest time of change on its disk at the last attach, so a write since then has a later one. Other bytes with the old size and no later time are damage, and the attach fails with three remedies. That needs no record for each file, so it also holds for small files, after an upgrade and after a recovery. It refuses, and does not keep the file by itself, since a folder of equally large, older files that is renamed into place looks the same. See [the design](what-an-attach-may-conclude.md).

**Test.** `a_file_that_rots_does_not_replace_its_managed_copies`.

**Cost.** About 35 bytes more for each file in a worker's answer. A damaged file stops the nightly attach until it is restored. Rot in a file that also had a `chmod` since the last attach still passes for a write.
