# A2: `attach` missed the files of a worker that had never joined

## How it showed

The documents admitted it for a worker that has never started. It also held for one that was running. With eight workers started before `init`, and one of them
paused for a moment, an `attach` straight after `init` committed seven files of eight, with exit code 0.

## The cause

An attach asks the workers on the roster, and a worker gets there only when a leader answers its hello. A new leader gives workers 1.5 seconds
to arrive, and took silence after that for proof that there were no more.

## The fix

`coordinator/src/callers.rs` notes each worker that says hello, and the leader accepts no attach of `--input`
while such a worker is not on the roster. The client asks again for its `--stall-timeout`. The note goes a minute after the last hello,
since a worker that never joined cannot be retired.

At first the note also went when the connection closed, and the test failed in 1 of 11 runs under load. The likely cause is that a worker hangs up on a reply that is 2 s late, and calls again.
`an_attach_waits_for_a_new_worker_whose_connection_has_closed` closes the connection on purpose.

**For a worker that has never reached the leader, no fix is possible.** Take two clusters. One has two workers. The other has the same two, and a third with files
of its own that has not been started. No command line names the workers, so every running process has the same arguments, disks and messages in both, and
does the same. In the first the attach must commit, because the cluster is whole. So it commits in the second. Waiting changes nothing, since the third may
start after any wait. Nor can the table be condemned when that worker arrives, since it looks like a new machine whose files came after the attach. Only the
operator knows the difference, and `--min-workers` states it. That part stays in the README's known issues.

The other workers' files cannot stand in for that number. Names such as `part-0` and `part-1` do not say whether there is a `part-2`, and a gap is ordinary, since Spark writes no file for most empty tasks. Making `--min-workers` compulsory would
refuse every attach that scripts make today.

The same argument holds for [a disk that its worker has never seen mounted](complete-input.md#a-worker-whose-disk-is-not-mounted), and for a worker that was never given its `--input`. If each file has one copy, that worker looks exactly like
one that rightly has no files. Only the manual said so, and now the README does too. `an_attach_misses_no_disk_that_its_worker_has_never_seen_mounted` is expected to fail.

## The tests

`an_attach_waits_for_a_worker_that_has_started_and_has_not_yet_joined` in `cli/tests/binary/attach_inputs.rs` shows the fix.
`an_attach_with_no_flags_misses_no_worker_that_has_never_started` shows the rest, and is expected to fail.

## What it cost

A new worker that freezes or dies between two hellos holds attaches up for a minute, unless they have
`--allow-absent-workers`.

## The attempt to break it

An independent review found by reading that the wait did not apply to `SubmitForGood`, the form in which a client repeats a request that was refused in doubt. It now does. That has no test.
The review agrees with the argument that no fix is possible for a worker that has never called. No existing test was changed.

A later review of the wait for a closed connection found that it had stopped waiting for a new worker at the address of a retired one, as when a machine is replaced. The attach then left that worker's files out.
The coordinator now uses the leader's own rule for who is retired, and notes every hello, since its roster may be behind. The test is `an_attach_waits_for_a_new_worker_at_the_address_of_a_retired_one`.

The simulator's seed 7103115 showed this bug in another form, also on earlier builds. One worker had never reached the leader and another was down, and those two had both copies of a file. An attach with `--min-copies 2` left it out, and warned of the one that was down.
The leader sees just what it would if the first worker did not exist, and the second had all the missing copies, so the argument above holds. With `--min-workers` both count, and the attach waits. The guide now asks for both flags.
The oracle already excused a file that lay only on unknown workers. It now also excuses one that has fewer than the stated copies on known workers and a further copy on an unknown one, if a warning names each known holder.
The script is `attach-with-a-copy-on-an-unknown-worker.txt`.

A further review read that change to the oracle. It excuses a file only while one holder is still off the roster, the known holders are fewer than stated, and a warning names each of them. That is the case which the leader cannot decide, and one more:
the oracle does not ask whether the unknown worker had reached a coordinator. It never did, so the tests above are what guards that wait.
