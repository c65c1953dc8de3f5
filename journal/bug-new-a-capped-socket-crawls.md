# A connection to a capped worker on the same machine could crawl

This bug has no number.

## How it showed

One load into workers with `--bandwidth 8Mbit` took 156 s, where a like one took 41 s. It was right in the end.
Of 150 loads of one file of 5 MB on loopback, 149 then took about 11 s and one took 39 s.

## What caused it

A capped socket's receive buffer is cut to 10 ms of the cap, and to no less than 16 KiB, for which Linux offers a window of 32 KiB. The cut comes after the handshake.
On loopback, a sender makes its segments half as large as the largest window that it has seen. If the window had grown before the cut, no segment fitted in it any more, and the sender waited for its probe timer.

`ss` showed that on the slow connection: a segment of 46,592 bytes, a window of 32,768, an empty receive queue, and the timer `persist`. It moved 32 KiB every 204 ms, which is a sixth of the cap.
One copy of 20 MB takes 125 s at that rate. Between machines, a segment has 9 kB at most, and always fitted.

## The fix

The buffer is never cut to less than two of the socket's segments.

## The test

`a_limited_buffer_holds_a_whole_segment_of_the_sender` lets the window grow, and then cuts the buffer. It fails without the fix. With the fix, none of 432 such loads took over 15 s.

## What it cost

On loopback, a connection to a capped worker can have 128 KiB or more in the kernel, where it had 32 KiB. The worker reads no faster for that. No format or message changed.

## The attempt to break it

An independent review doubted the rule, since the socket's own segment size is not that of its sender. It tried the same calls on bare loopback sockets, with a reader of 1 MB/s and 0 to 8 MiB sent before the cut.
With the old rule, the four that had sent 40 kB or more moved about 160 kB/s. With the new one, all six moved 1 MB/s, also with the largest segment, of 65,483 bytes. That was on one Linux kernel. Nothing was changed.
