# F1. Transfers were timed as a whole, so slow ones failed

This is the part of F1 that lies outside [the join's stall detector](bug-f1-healthy-joins-failed-as-stuck.md).

## How it showed

- A result of 65 MB never got up a steady uplink of 6 Mbit/s. The worker sent 115 MB, and the join failed as stuck.
- A join failed if one part of its upload took longer than the stall timeout.
- An export that had been receiving one file for longer than its stall timeout gave up a second after its holders restarted.
- A `load --stall-timeout 90s` gave up after 14 s of an outage, if that met its request for the list of workers.

## The cause

Each of these clocks ran from the start of something, and not from its last byte. The HTTP library's "read timeout" of 60 s runs from the start of a
request to the start of its answer, so it covers the whole body of an upload. A task's steps counted whole parts, and an export counted whole files.

Its siblings were the same. A stream timed each chunk from its start, and a load timed a file from its first failure. Each piece of 64 KiB had to arrive within
20 s, and the list of a table's files within 60 s. A scan's download took no steps while bytes arrived. An attach, a listing and a compaction were
failed after 30, 5 and 10 stall timeouts however much they read, and the check before a commit to a store after one.

## The fix

- **Uploads over HTTP** (`storage/stores/sending.rs`) are given up after 60 s in which the store acknowledged nothing. The library hides its sockets, and
  the kernel takes megabytes from it at once, so the worker asks the kernel about its own connections to the store's port. It cannot tell which of them
  carries which request. So a connection vouches for a request only until it has sent twice that request's size, and a silent request still ends.
- **Steps.** Every call of the storage crate raises its caller's steps as bytes or names move (`storage/steps.rs`). So do a wait for `--bandwidth` and a scan's download.
- **Questions.** A heartbeat has the steps of each open question, and a rise restarts the job's timer (`leader/jobs/answering.rs`). The multiples
  of 30, 5 and 10 [are gone](bug-a7-a-doomed-join-fails-late.md#thirty-stall-timeouts-for-a-silent-worker).
- **Clients** watch the bytes on the socket (`client/silence.rs`), and wait their whole stall timeout from the last one. They give up only after a round of the holders
  that ended later than that. Only the first try at a holder still limits each piece to 5 s, so that a crawling holder gives way to a healthy one.
- Work that is done again counts three more times, and then only beyond its furthest point (`model/effort.rs`). So a transfer that always breaks still fails.

## The tests

`a_body_takes_steps_while_the_store_reads_it`, `other_requests_cannot_keep_a_silent_one_waiting_for_ever`, `an_attach_goes_on_for_as_long_as_a_worker_reads_and_no_longer`
and `an_export_waits_its_whole_stall_timeout_from_the_last_byte`. These cases hold: `a_result_goes_up_a_steady_uplink_of_six_megabits`, `a_slow_upload_to_s3_is_progress`,
`an_export_waits_its_patience_once_the_holders_are_out` and `a_load_waits_its_patience_at_every_step`. The load's first request is covered only by its case, and
the clocks of a stream and of a load's uploads have no test of their own.

## What is not measured

- An upload to HDFS takes a step only for each part of 5 MiB, and the sync of a file in a shared folder takes none.
- Only Linux says what a store has acknowledged. Elsewhere a part must still go up within 60 s.
- A coordinator still gives a client 120 s in all to send one request or take one answer, which is its defence against connections that never finish.

## The cost

Heartbeats have one more list. While an upload has lasted more than 250 ms, a worker asks the kernel about each of its descriptors four times a second.
Uploads have connections of their own. A job or an export whose transfers keep breaking fails later than before, by up to three more tries.

## The attempt to break it

An independent review read the timer of uploads, the client's watch on its socket and the steps of open questions. It looked for a transfer that could wait for ever, or that fails while it moves,
and found none beyond those listed above. It ran no slow link of its own.
