# A staging folder that came back

One of the project's tests found it. The fix was first made in [the work that was set aside](work-set-aside.md).

Once in four runs under load, a test of refused statements found a `.lazyjoin-staging-…` folder afterwards. The code assumed that no thread writes once the runtime has stopped, but a worker's pools outlive it.
Six places made their folder with `create_dir_all`, which also makes the workspace and the staging folder above it. A running worker now makes nothing above its data folder, and the workspace is renamed before it is removed.

The cause is inferred. A loop of refused statements on the old build left no folder, and the one that the test found was not kept. A unit test shows the mechanism.
It is `a_wiped_data_folder_is_made_again_but_a_removed_workspace_is_not`, in `worker/src/disk.rs`. The cost is one rename as a command ends.
