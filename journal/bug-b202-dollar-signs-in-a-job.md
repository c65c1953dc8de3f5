# B202: Kubernetes altered the dollar signs of a job's command

A model that read the chart suspected it. A kubelet turns `$$` in a container's arguments into `$`, and `$(POD)` into the variable's value. The chart passed `job.args` on as they were, so a string in a user's SQL could change.

The chart now doubles every `$` in them. The cost is that `job.args` cannot use the pod's variables, which no document offered.

The test is `check_job_arguments`, in `testing/testbed/trials/deploy.py`. It renders the chart with Helm and applies the kubelet's rule. The fix was not run on Kubernetes.
