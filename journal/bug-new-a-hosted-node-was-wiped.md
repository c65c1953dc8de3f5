# A hosted node lost its data when it could not read its keys

This bug has no number. An independent review found it.

## How it showed

A hosted coordinator was killed while its key folder could not be read. Its next start failed, and its supervisor deleted its data, with the whole catalog.

## What caused it

A retired worker exits with 2, and can return only with empty data. The supervisor took every exit with 2 for that, although keys that cannot be read, a refusal and an address in use give the same code.

## The fix

A hosted worker that a leader has called retired tells its supervisor so by an exit code of its own, and only that deletes data (`cli/src/hosted/mod.rs`).

## The tests

`a_node_keeps_its_data_while_it_cannot_read_its_keys`, in `cli/tests/binary/hosted.rs`. The same steps, by hand, deleted a coordinator's data on 07827db.
`a_worker_returns_after_it_was_retired_and_after_its_coordinator_was_replaced` shows that a retired worker still returns.

## What it cost

A hosted node whose own data keeps it from starting is now tried again until it is stopped, rather than begun afresh. No format or message has changed, nor has any exit code that a host sees.

## The attempt to break it

An independent review read every way to the new exit code, ran the tests of `hosted.rs`, and did not break the fix. A coordinator never exits with that code. A worker does so only if a leader calls it retired
before its first session. One that is retired later exits with 0, and is told again at its next start. The error is recognised by its text, which both sides take from one definition.

A hosted leader also calls a worker retired if it comes from another cluster. So a hosted coordinator that has lost its own data still costs the workers theirs, as [hosts.md](../docs/guide/hosts.md) allows:
a result is kept only while its cluster lives. No existing test was changed.
