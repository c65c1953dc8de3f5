# Defect 16: most pairs of workers held the only copies of some file

## How it showed

On 24 workers, 162 of 276 pairs did. By arithmetic, two losses among 400 workers broke a table 31% of the time.

## What caused it

A second copy could go to any worker.

## The fix

A worker shares files only with its partners. [Copies across racks](copysets.md) has the details and the measurements.

## The tests

`a_worker_shares_its_files_with_only_some_of_the_others`, in `cli/tests/binary/copies.rs`. `at_full_size_under_a_twentieth_of_all_pairs_are_partners`
counts the pairs of 400.

## What it cost

In projections at full size, most nights take under 1% longer, and two of them about 2%.

## The attempt to break it

On 24 real workers, a load of 200 files used 119 pairs, a result of 81 files 57, and both together 134. So a small cluster still must not count on
surviving two losses at once. The bound of 5% is for 400 workers, and no cluster of that size was run.

`two_losses_among_400_workers_seldom_break_a_result`, in `simulator/tests/models.rs`, now has the real leader place a result on 400 simulated workers in ten racks. Its 27,022 files lay on 4.5% of the pairs.
`a_large_load_stays_balanced_on_under_a_twentieth_of_all_pairs` does the same for the client's placement of a load.
