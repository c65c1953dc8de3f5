# B634: a new worker inherited files

It has the finder, the cause and the fix of [B632](bug-b632-overlapping-attaches-stalled.md), which describes both. Its own test is its case in `cases_attaching.py`.
