# B143: `keys check` passed while nodes did not answer

A model that tested upgrades noticed it while reading. The command exited with 0 unless some node refused the keys. Replacing the authority takes that exit
for "all nodes use the new key", so its next step would shut out a node that had only been unreachable.

It now exits with 1, names those nodes, and still prints its table. The cost is that a worker which is gone must be retired first.

The test is `a_check_fails_while_a_node_does_not_answer_and_still_shows_the_others`, in `cli/tests/binary/keys.rs`.
