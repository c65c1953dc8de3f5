# B702 (also B490): no edit while both holders of one file were full

**Found by** the simulator, and on real nodes by an independent review by a model.

**How it showed.** An `INSERT` of one row failed after its stall timeout, though four of six disks were empty.

**Cause.** A full disk cannot make the folder for a job's links, and a file was copied only from a holder that had linked it.

**Fix.** A file that no holder can link is copied under its old name to a worker with room, which links it (`jobs/rescues.rs`).

**Tests.** The case `an_insert_commits_though_both_holders_of_a_file_are_full`, and the test of full holders in `simulator/tests/ending.rs`.

**Cost.** Such a file is copied twice, once under each name.
