# B991: an attach of a URL keeps none of a replicated table's files

**Found by.** A model that tested the release binary.

**How it showed.** `attach scans URL --replace` takes the place of a replicated table. It exits with 0, and all managed copies go at once, even of a file that the user no longer has. The guarantees promise seven days for a file that any attach takes out, and an attach of another folder of `--input` keeps them all.

**Cause.** That attach committed by another path, which never asked what leaves.

**Fix.** The product was wrong, and not the pages. An attach of a URL says no more about the old files than one of another folder, and a mistyped table name would have cost the last copies. Both kinds now commit through `unreplicated`.

**Test.** `an_attach_of_a_url_keeps_the_files_that_it_takes_out`.

**Cost.** A table that moves to object storage keeps two managed copies of its files for seven days, unless the user drops the table that the attach names.
