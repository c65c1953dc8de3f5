# C4: connections from a reader or a stranger exhausted a node

## How it showed

A reader's idle connections locked workers out of the coordinator. 150 unfinished requests of 4 MiB took a worker far past its
memory. So did 2,000 unfinished TLS greetings, from a stranger who had only overheard the first bytes of a connection.

## The cause

Connections were counted, but the bytes that each could make a node hold were not. The coordinator had since been given a number of
connections for readers, which mended the first case, but each of those could still hold a large request or an unread reply.

## The fix

- A node reads at most 4 KiB from a peer before the handshake has ended. Beyond that it stops reading, and the handshake times out.
- A worker takes frames of 65 KiB from a reader or a client, which is the most that their messages need. The
  number of their connections now follows from `--memory`, as well as from the file descriptors.
- A coordinator reads a large request only when the budget of its sender's role has room, and charges large replies to readers
  until they are sent. Operators no longer share their connections with clients.

The figures are in [docs/limits.md](../docs/reference/limits.md). The budgets were by role and not by key, which is [U19](bug-u19-one-reader-crowds-out-the-others.md).

## The tests

`only_the_beginning_of_a_long_greeting_is_read`, `a_worker_holds_few_and_small_unfinished_requests_of_readers_and_clients` and
`a_reader_cannot_make_a_coordinator_hold_more_than_its_budget`.

## What it cost

A worker with 512 MiB or less now serves 128 readers and 128 clients at once, where it served up to 4,096. Others are hung up on, and try
again or go to the other copy. No format or message changed.

## The attempt to break it

An independent review sent a worker 4,238 damaged requests with a reader's keys, with extreme offsets and lengths. It lived, and still served the table.

**The smaller number of connections brought a new bug.** A connection whose read of `--input` hung was kept after its client had gone. Forty exports of a table on a dead mount
took all that a worker allows, and it then hung up on every other export. A worker now waits for a read only while the receiver does. The test is
`any_number_of_reads_that_hang_in_one_folder_hold_up_no_other_folder`. No check of an existing test was loosened.

A later review attacked the budgets themselves, and [found four ways around them](bug-new-large-requests-and-replies.md), which are fixed.

A second review checked `readers_cannot_take_the_connections_of_others`, which now opens 16 connections at a time. In its run the test held all 1,024 that readers may have before it went on, and its checks are unchanged, so it is as strict.
