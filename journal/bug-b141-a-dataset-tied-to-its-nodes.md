# B141: a Ray dataset could be read only on the nodes of its opening

**Found by** a model that tested the clients.

**How it showed.** After both nodes of a cluster had been replaced in turn, the table was whole, but a dataset that was opened before raised `TaskUnschedulableError`.

**Cause.** A read task borrowed the TLS keys of the worker on its node. So the dataset limited its tasks to the ids of the nodes that had workers, and Ray fixes that limit when a dataset is opened.

**Options.** To look up the node's worker at each read would still fail on a node that has none, because it lacks the memory or has only just come. To relay rows through a worker's actor would copy them all once more. Neither was built.

**Fix.** A task needs no worker beside it. It gets the keys along with its segments, and keeps them in a private folder under `work_dir`. The janitor that guards a node's folder removes this one too, even if the task is killed. Tasks are limited only by the `labels` of `start`.

**Cost.** Each task starts one more small process. A node with no worker now gets tasks too, and they read over the network.

**Test.** `test_a_dataset_outlives_the_nodes_on_which_it_was_opened`, which raises that error without the fix.
