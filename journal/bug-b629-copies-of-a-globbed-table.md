# B629: the copies of a globbed table were never found

It has the finder, the cause and the fix of [B626](bug-b626-a-stray-file-hid-a-deletion.md), which describes all three. Its own test is its case in `cases_attaching.py`.
