# B613: the repeat of a `DELETE` that a recovery had undone said `committed`

**Found by** an independent review by a model. A partial recovery brought back the version before a `DELETE`, and one `INSERT` built on it. The second recovery kept that, and the `DELETE`'s repeat exited with 0 and erased nothing.

**Cause.** That of [B600](bug-b600-repeat-confirmed-rows-that-were-gone.md).

**Fix.** The repeat exits with 2. The table keeps the version with the `INSERT`, and the other is kept as `NAME.VERSION`: both changes were confirmed, on two sides of a disk that the operator had given up, and no recovery can merge them.

**Cost.** None.

**Test.** The case `a_delete_that_is_called_committed_after_two_recoveries_has_taken_effect`.
