# B952: no edit commits beside one full holder and one that is cut off

**Found by** a model that tested the release binary. It is what [B702](bug-b702-an-edit-beside-two-full-disks.md) left.

**How it showed.** One holder of a table's file had no inodes left, or a read-only disk. The other reached the leader, but no other worker reached it. Three more workers were sound.
`INSERT`, `UPDATE` and `DELETE` exited with 1 after their stall timeout, while a join of the table committed. With the second holder killed instead, the `INSERT` took 1 s.

**Cause,** from reading. `Stranded::among` has a file copied under its old name only if each holder has failed to link it or is not live. The holder that is cut off is live and has linked it, but cannot deliver it. Recuts use the same test.

**Fix.** By the time of the fix, [copies went under their present names](copies-under-their-present-names.md), and the bug had moved: `Securing` took its sources from the holders that can confirm, and turned to the others only if there was none. It now does so if none of them delivers, or once the copy has failed. The first try had only the former, and failed in the test, whose cut holder is never found to serve nobody. `Stranded` asks the same for recuts.

**Test.** `an_insert_commits_beside_a_full_holder_and_one_that_no_peer_reaches`. The recut's part has no test of its own.

**Cost.** None. The edit still waits for one copy to fail.
