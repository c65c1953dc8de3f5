# B976: a former owner speaks for one that retired before the upgrade

**Found by** a model that tested the release binary.

**How it shows.** Each file of a replicated table lay on two workers, and the user deleted one of each pair. One worker retired under 8c22211a. The first attach after the upgrade exits with 0 and no warning, has 6 of 8 files, and deletes the last copies of the others. If the worker retires after the upgrade, they are kept.

**The cause.** The fix of B618 is a command that only this release logs, just before a retirement. After an earlier one, the former owner is still the only owner.

**The fix.** The upgrade takes the landmarks of each owner of a file that has no copy of the user's left, if the cluster has retired any worker. The next attach then refuses, and names both flags.

To take away such owners, as a retirement now does, would need no flag. But the earlier catalog does not say whether the file expired or its owner retired, and an expired file would stay in its table for good.

**The test** is `a_former_owner_is_doubted_after_the_upgrade_only_if_the_last_one_may_have_retired`.

**The cost** is one needless refusal, if a cluster that has ever retired a worker is upgraded between an expiry and its attach.
