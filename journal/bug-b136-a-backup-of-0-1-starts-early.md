# B136: after an early start on a backup of 0.1, `recover` chose a replaced version

A model that tested upgrades found it. Coordinators started on a backup of release 0.1 about 13 s before their workers. `recover` then exited with 0, and gave a table's name to its replaced version. It held if all nodes started together.

It is open. No fix was tried, and only the finder's script shows it.
