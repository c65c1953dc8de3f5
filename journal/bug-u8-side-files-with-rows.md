# U8: rows in a file with a side file's name

**Found by.** An independent review by a model, on real processes of 8c22211a.

**How it showed.** `attach`, `load` and `sql` exited with 0 and 100 of 200 rows, and never named `shipping_manifest.csv`, `product_metadata.jsonl` or `access.log`.

**Cause.** A name decides what is a side file, and five rounds of lists ([B312](bug-b312-what-the-list-of-side-files-missed.md) among them) had shown that no list is right.

**Fix.** The lists no longer decide alone. Every listing, on a disk or in a store, returns the side files that could hold rows, and the job's summary names them. Only a form that has no rows, such as a checksum, a picture or a program, is left out unnamed. A join with no cluster printed its inputs' warnings but left them out of its JSON, which is mended too.

To refuse all such files would stop every folder with Athena's `manifest.csv` or a `job.log`. To refuse some would be a sixth list.

**Test.** The two tests in `side_files`, and `a_side_file_could_hold_rows_unless_its_form_rules_that_out`.

**Cost.** A warning for folders with such files, until they are renamed. It names twenty at most. The exit code stays 0.
