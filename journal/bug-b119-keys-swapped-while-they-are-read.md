# B119: a command failed if its key folder was swapped as it started

`the_authority_of_release_0_1_is_replaced_while_joins_run` failed once in two full runs, with "keys may not be consistent: KeyMismatch". The test swaps a link to the whole folder, as Kubernetes does.

A command reads three files one after another, and here got the old certificate and the new key. Running nodes wait until two readings agree, but the first reading did not.
It now reads twice, and a third time if the two differ. To resolve the folder's link first would not cover Kubernetes, where each file is a link of its own. The test that failed is unchanged.

`keys_that_are_swapped_between_two_of_their_files_are_read_again`, in `wire/tests/refusals.rs`, makes the race certain with a named pipe. The cost is three more small reads.
