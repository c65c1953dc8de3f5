# B206: an append fails after its table's log was made again

A model that tested the latest fixes found it, in 2 of 2 runs. The commit before those fixes does not have it. An `--append` from an attached name into its own folder exits with 1 once the Delta log has been made again with fewer versions.

Since B167's fix a table is known by its folder, so the old table's version becomes the base of the write. `intend` then takes the shorter log for a deletion, for appends too.

No fix has been tried. Its script is in [the archive](runs/scripts-from-b167.tar.xz).
