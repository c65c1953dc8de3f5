# A test outlasted its own idle connections

## How it showed

`readers_cannot_take_the_connections_of_others` failed twice in full runs, with "there is no limit".

## The cause

The test opens readers' connections until one is refused, and demands that at most 1,024 are open. Beside the other tests that takes over a minute.
A coordinator closes a connection that has been idle for two minutes, so in a slower run the first were most likely gone, and the test still counted them. Opening sixteen at a time did not cure it.

Why it took so long was measured later. No node is slow: at a load of 130 on 32 cores, the whole test took 7 to 9 s alone, and opening the connections 4 s. Beside 19 other tests, opening them took about 40 s.
Two thirds of that was in connecting, and one third in waiting for the leader, which takes readers' requests four at a time. All connecting is on the test's one thread, which also read the keys again for each connection,
and so started a thread for each to watch them.

## The fix

The test uses every connection about every 20 s, and counts only those that still answer. The limit that it demands is unchanged.
It now loads its keys once, and fails if it has not reached the limit in 15 minutes.

## The test

The same one.

## The cost

None.

## The attempt to break it

An independent review read the change that uses each connection, and found the test as strict as before, except that its loop had no deadline. A second review made the measurements above,
added the deadline and had the keys loaded once. It changed no check, and no request that the test sends.
