# B832: a disk above `--input` was not missed

**Found by.** A model that tested the binary with the fixes of B617 to B635.

**How it showed.** `--input` was `/mnt/disk/in`. After a restart `/mnt/disk` was not mounted, and the night's new file was written to the folder beneath. The attach exited with 0 and no warning, and had that file but none of the earlier ones.

**Cause.** [U9's record of disks](bug-u9-an-unmounted-disk.md) looked for mount points only at and below `--input`.

**Fix.** The disk that `--input` lies on is recorded wherever it is mounted, and is there while any folder from `--input` upwards is its top folder. The root file system is not recorded, since each container has a new one.

**Test.** `a_disk_that_is_mounted_above_the_input_is_missed_in_namespaces`.

**Cost.** `--accept-input` is needed once if that disk is replaced, if it is a tmpfs and the machine restarts, or if the worker moves into a container that sees only a part of it.
