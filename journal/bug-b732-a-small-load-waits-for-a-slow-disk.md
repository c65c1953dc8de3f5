# B732: a load of a few files waits for one slow disk

**Found by** a model that tested the release binary. **It is open.**

## How it showed

One of three disks did 0.2 MB/s. A load of 22 MB in two files had not ended after 40 s. The same rows in 24 files took 7 s.

## The cause

By reading: an upload is overdue only once three others have ended (`UPLOADS_MIN`), and a load of one or two files may never have so many.
