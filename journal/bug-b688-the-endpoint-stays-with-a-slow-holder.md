# B688: an S3 endpoint stays with a very slow holder

It was found by an independent review by a model.

**How it shows.** After a restart, a worker with a slow disk cannot serve 8 bytes of a large attached file within a reader's timeout, though another holder is sound. An endpoint also keeps going back to a holder that sends 15 kB/s.

**The cause.** A holder with no checksums of a file's chunks first reads it whole, and that counts as progress. A holder is marked slow only once a chunk has arrived.

**The fix** is in the code that `cat`, Spark's direct read and the endpoint share (`client/read/source.rs`). A holder that has not delivered a chunk in 5 s gets a rival, and the first
to deliver wins. The late one is marked at once, so it counts even if the reader hangs up. A holder also remembers how far it has hashed a file, so each try goes on from the last.

| Option | Against it |
|---|---|
| Give a chunk 5 s in all, and then drop its holder | If every holder is slow or cold, each try throws its work away. |
| Race both holders for every chunk | It doubles the traffic. |
| Hash a cold file in a task that outlives its request | A reader could set a worker reading all its files, and hang up. |

**Cost.** While a race lasts, that chunk is fetched twice, and a large file that is cold on two holders is read by both. The wait grows to 2.5 times the latest chunk's time,
up to 20 s, so links that are all slow are raced only at first. On one machine, with a holder at 15 kB/s, a file of 10 MiB took 5.1 s and then 0.1 s, where both requests had failed after 60 s.

**The tests** in `cases_readers.py` are `the_endpoint_turns_to_another_holder_if_its_own_slow_disk_is_cold`, `the_endpoint_leaves_a_holder_that_only_trickles` and
`the_only_holder_of_a_cold_file_gets_further_with_each_try_of_a_reader`. The first has a slower disk than it had as an expected failure, and no timeout of its own.
