# A slow disk was taken for a slow link, and small files were left unmerged

## How it showed

`statistics_enclose_every_value_and_let_readers_skip_files` failed once in CI. A join with no cluster wrote a Delta table of 4.8 MB to a local folder, and made 38 files in place of one. The rows were right.

That run's summary was not kept. With every sync of the result's files delayed by 2 or 3 s, five of six runs gave the same 38 files, with the warning that merging "would take 11 s or more on these links".
Delays of up to 1 s did not show it.

## What caused it

The leader leaves small files unmerged if the measured rate of the links says that merging would take too long. Writes to a folder count as uploads, since the folder may be on NFS.
So the time that a local disk took for its syncs became the rate of a link that did not exist. The same can happen in a cluster whose result is so small that its transfers show only latency.

## The fix

The rate is not used when a single worker writes to a folder, or when the result has under 1 MiB. Those results are always merged. The test is unchanged.

## The test

`a_rate_that_is_not_that_of_a_link_leaves_no_file_unmerged`. With the delayed syncs, six of six runs now give one file.

## What it cost

Those results take one more write of their bytes where they were left unmerged before. With the delayed syncs that was 4 to 6 s more for a join of 31 to 46 s. For 1 MiB it passes the usual 10 s only on links below 1.7 Mbit/s.

## The attempt to break it

An independent review read it, and found nothing wrong. It decides only whether files are merged, and never which rows they have. No existing check was changed, and the new test fails without the fix.
Several workers that write to a folder with slow syncs can still leave files unmerged, with the warning.
