# Two local clusters that started together could choose the same port

This bug has no number.

## How it showed

In one full run of the tests, a Python test could not start its cluster: "cannot listen on 127.0.0.1:23700: Address already in use". The Python tests start several clusters at once.
The other holder of that port was not seen.

## What caused it

`lazyjoin local` takes a run of free ports from a random place among 12,000. It only probes them, so they are free again until its nodes listen.
Two clusters of eight ports that choose in that gap overlap once in 800 times, and eight that start together make 28 pairs.

## The fix

The command holds the UDP ports of the same numbers for as long as it runs, and skips a port whose UDP twin is held. Nothing is sent over them. Another program can still take a port in the gap, and the error then names it.

## The test

`clusters_that_start_together_get_different_ports` has two clusters choose from the same place. It fails if the claims are ignored.

## What it cost

One descriptor for each port. No format or message changed.

## The attempt to break it

Not yet made.
