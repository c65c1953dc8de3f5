# B201: `run-job` reported the outcome of another command

A model that read the chart suspected it. If a release of the same name was still installed, the script attached to it whatever its own command was. It exited with 0 for a join that never ran.

It now compares its command with the release's `job.args`. If they differ, it exits with 2 and leaves the release alone, since that job may still be running. Other values, such as the number of workers, may differ.

The cost is one more call of `helm`. The test is `the_script_of_the_chart_attaches_only_to_a_job_with_its_own_command`, in `hosted.rs`. It has stand-ins for `helm` and `kubectl`, and the fix was not run on Kubernetes.
