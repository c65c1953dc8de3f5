# Two local clusters that started together could choose the same port

This bug has no number.

## How it showed

In one full run of the tests, a Python test could not start its cluster: "cannot listen on 127.0.0.1:23700: Address already in use". The Python tests start several clusters at once.
The other holder of that port was not seen.

## What caused it

`lazyjoin local` takes a run of free ports from a random place among 12,000. It only probes them, so they are free again until its nodes listen.
Two clusters of eight ports that choose in that gap overlap once in 800 times, and the four that the Python tests can start together make six pairs.

## The fix

The command holds the UDP ports of the same numbers for as long as it runs, and skips a port whose UDP twin is held. Nothing is sent over them. Another program can still take a port in the gap, and the error then names it.

## The test

`clusters_that_start_together_get_different_ports` has two clusters choose from the same place. It fails if the claims are ignored.

## What it cost

One descriptor for each port. No format or message changed.

## What is still open

A stopped cluster holds no claims, so a new one could take its ports. That is [K40](bug-k40-local-ports.md).

## The attempt to break it

An independent review did not break the fix. Every cluster below was `lazyjoin local --workers 2 --memory 32MiB`.

- It started 36 clusters at once, four times. All 144 came up, and no two in a round shared a port.
- To force collisions, it left only 200 ports of the range free, in a network namespace of its own, and started 24 clusters at once, three times. All 72 came up. With a binary from before the fix, 7 came up, and 64 said "Address already in use".
- It restarted a cluster in the same `--data` as soon as the command had ended, five times after SIGKILL and five times after SIGTERM. Each came up with the same addresses.
- The five binary tests `local::` passed, in one run.

The review showed [the gap that remains](#what-is-still-open) in the narrowed range, with both binaries, and the error names the port. In the whole range, the chance is about one in 800 for each cluster that starts meanwhile.
