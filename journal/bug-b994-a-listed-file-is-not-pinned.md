# B994: a file that a log or a list names can be read in two versions

**This bug is open.** It was found by a model's review of the manual, where `stores.md` promised what `file-lists.md` denied.

**How it shows.** A data file of a Delta table in S3 is overwritten during a job, with other rows and the same size. The job exits with 0, and has 200,000 rows of the old file and 600,000 of the new. The same overwrite in a plain folder gives exit code 2.
No writer of Delta overwrites a data file, so it takes a restore or a copy by hand. The files of a `list:` have no such protection. They and Iceberg's were not tried.

**The cause.** A folder's listing gives each file's ETag, which every read then sends as `If-Match`. A log gives only the size, and these reads had no condition.

**A fix** was not tried. Looking up each version, as a refresh does, costs a request for each file before the join. Cheaper: each scan reports the ETag that it read, and the leader compares those of one file.

**The test** is `a_file_of_a_delta_table_that_is_overwritten_during_a_job_is_not_read_in_two_versions` in `cases_other_writers.py`, which is expected to fail.
