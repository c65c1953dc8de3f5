# B170: later copies of an attached file with a hidden name were never found

A model that tested the operator's tools found it. `t/_a.parquet` was attached while one of its two workers was down. Neither that worker's return nor `scrub` found its copy, so the loss of the other made the table unreadable.

The search lists the table's folder, and a listing leaves out hidden names. Only a file that the user names can have such a name, and it is then the table's only file. So for a table of one file, the search now lists that file.
To ask every worker for every path of the table was rejected: on a cluster with local disks, nearly all of those questions would be in vain.

The fix costs nothing. The test is `a_later_copy_of_a_file_is_found_though_a_listing_would_leave_its_name_out`, in `attach_inputs.rs`.
