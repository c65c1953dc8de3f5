# B41: a drop let a join into its own input undo a replacement

**Found by** a model that followed earlier testers' leads. While `join t u --into t --replace` ran, `t` was replaced and then dropped. The join committed, and `t` was back with old rows.

**Cause.** The commit compared the version that the job had read with the one that had the name. After the drop there was none to compare with.

**Fix.** Just before it logs a drop, the leader fails every join into that table that has missed a replacement (`leader/src/clients/dropping.rs`).

Two other fixes were considered. A stricter check at the commit would change the verdict of commands that are already in logs. Failing after any drop would
break a script that drops the input once the join has started, and would leave it with neither table. So a drop with no replacement still lets the join commit.

**Cost.** A drop looks at the running jobs, of which there are at most 64.

**Test.** `a_drop_does_not_let_a_join_into_its_own_input_undo_a_replacement`, in `cli/tests/binary/input_versions.rs`, fails on 48ea14f5.
