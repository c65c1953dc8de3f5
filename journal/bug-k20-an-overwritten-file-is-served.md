# K20: the bytes that had overwritten an attached file were served

A model that read the journal for known bugs listed it. If a file under `--input` was overwritten at the same length, a reader's own request got the new bytes, which no table names.
A worker checked a whole file only before its last piece, and a chunk only if it had the file's checksums in its cache.

## Fix

For a reader or a client, a worker first gets the checksums of the file's chunks. Each read then takes in whole chunks of 1 MiB, checks them, and keeps the part that it has room to send.

Two other ways were rejected. To trust the file's time of change after one check would miss writes through a mapping. To hold each chunk until it is sent would
let slow readers pin 1 MiB on each connection.

## Cost and test

An export of an attached file reads it twice, unless its checksums are cached. While buffers are short, a chunk is read again for each small piece. Neither was timed.
Stored tables and traffic between nodes are as before.

The test is `no_byte_of_an_attached_file_that_was_overwritten_is_served`, in `cli/tests/binary/access.rs`.

This took away the trigger of `a_late_write_from_a_refused_copy_does_not_reach_the_export`, which needs a worker to send damaged bytes. It now damages a stored copy, with the same assertions.
