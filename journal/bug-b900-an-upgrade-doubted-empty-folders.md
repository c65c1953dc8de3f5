# B900: an upgrade put an input of empty folders in doubt

**Found by.** The model that fixed [U9](bug-u9-an-unmounted-disk.md), which listed it as a step of the upgrade.

**How it showed.** A spare worker had only empty folders under its `--input`. After an upgrade every attach was refused, since that input "held files, and is now empty", until it had `--accept-input`.

**Cause.** The earlier release took any name for a file, and its history says only that the input was occupied.

**Fix.** The upgrade notes whose histories are of that kind. When such a worker first shows nothing but folders, at the same path and mount, and no table has attached a file from it, its history becomes that of an input which has always been empty. The earlier release would have accepted it in any of those cases, so no protection is lost.

To call it rightly empty would have removed the last refusal too, that of `--min-copies 2` beside two such workers. But that is U9 itself, for a mirrored pair whose disks were never mounted.

**Test.** `an_input_of_empty_folders_is_in_doubt_after_an_upgrade_only_if_it_is_known_to_have_had_files`.

**Cost.** A stored field, a command, and a variant of a message. The worker's own record still says occupied, so the flag is needed once after a later recovery.
