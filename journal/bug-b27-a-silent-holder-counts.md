# B27: a refresh committed on a holder that had fallen silent

**Found by** a model that recorded a cluster under faults, from another model's lead.

**How it showed.** One worker had died, so a refresh copied its files over slow links. Meanwhile another holder was stopped. Five seconds later the refresh exited with 0 and `two_racks`, with 11 or 16 files on one live worker.

**Cause.** An adoption kept a confirmation until its session ended. A machine that loses power closes no connection, so that took over ten seconds.

**Fix.** An adoption now only makes the links. What counts is decided by [the common rule](when-a-copy-counts.md), which lists the options. Checking for silence alone would have left the 2.3 s before a worker is called silent,
so old confirmations are also asked for again.

**Cost.** A calm adoption takes two round trips instead of one, and up to two more if its holders answer far apart.

**Test.** `a_refresh_does_not_count_a_holder_that_has_fallen_silent_since_it_made_its_links`. It holds the adoption by keeping the second rack away, so it needs no slow links.
