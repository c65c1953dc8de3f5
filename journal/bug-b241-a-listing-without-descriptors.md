# B241: a lack of descriptors made a Delta log unreadable

The audit's round `last_descriptors` found it on c19fc0fc, with seed 103. An attach of a Delta table in a shared folder exited with 2 and said that the log cannot be read. The worker had run out of descriptors in the log's subfolder `_lazyjoin`.

The store's library calls such an error "Generic LocalFileSystem error", which is not among the names by which `fault_in_text` knows an error of a store. So it was taken for a fault of the log.

Adding that name would have made every unknown error of a local listing a passing one, such as a loop of links. `kernel_fault` now asks only whether descriptors were lacking. The leader then asks again, as for [the other such places](bug-new-last-descriptors.md).

`a_listing_that_lacks_descriptors_does_not_make_a_log_unreadable` gives it the error's text from that record.
