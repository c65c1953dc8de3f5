# Making CI small

A full run of CI failed with "No space left on device" while it wrote `target/debug/incremental` (K69). On a fresh clone it took 26 GB, of which 8 GB were that folder, and 4 GB more in the temporary folder, where it left 3.4 GB.

- `.ci/run` builds nothing incrementally, since a clone is built once.
- Each step of `./test` has a temporary folder of its own, which is removed when the step ends. Mending each test that leaves something would not have covered Ray, Spark or pytest.
- The Python environment of the cases moved from the temporary folder to `.venv`, or every run would install it again.
- In CI, Cargo's and Maven's downloads go into `target/`, and pip keeps no cache. Only the packages of the operating system are installed outside the clone.

No test was left out.

A run on a fresh clone of 53cfc4dc was sampled every 20 s. It left 1 MiB outside the clone, with the system's packages already installed. Its peak was 22.7 GiB, of which 18.0 were in the clone and 4.7 in the temporary folder.
That missed the aim of 20 GB.

CI now builds with no line tables. On c64bac66 the peak was 19.0 GiB, or 20.4 GB, of which 14.9 GiB were in the clone and 4.1 in the temporary folder. In that run the Spark, Python and case steps were started by hand, beside the last Rust tests.
To delete the test programs once they have run was not tried.
