# B312 and B313: the list of side files lost rows, and refused ordinary folders

**Found by** a model that tested [B311](bug-b311-only-a-name-leaves-a-file-out.md). It put 21 files, one at a time, beside a Parquet file, and joined the folder with the binaries from before and after that fix.

| Files | Before B311 | After it |
|---|---|---|
| Rows in `product_description.csv`, `payment_success.csv`, `report.csv`, `docs-00001.jsonl`, `drivers_license.json` and `config-00000.json.gz` | refused | **left out, with exit code 0** (B312) |
| 15 side files, such as Redshift's `venuemanifest`, `0.parquet:Zone.Identifier`, `SHA512SUMS`, `datapackage.json`, `nohup.out`, and the first entry of a Spark stream's checkpoint for Kafka | left out | **refused** (B313) |

The side files were written by hand, from what we know of those programs. None of the programs was run.

**Cause.** To refuse by default, B311 had to name more side files, and added words such as `description` and `success` to the list that overrules even `.csv`. Those words had only been needed for documents.

**The fix** has two lists. The older words still overrule any extension. The new ones count only if the file is in no form for rows: not CSV or a spreadsheet, and if it is JSON, then one object. The other words of its name must be as empty of meaning, unless the JSON is indented.

| Other way | Why not |
|---|---|
| Take the new words out | It refuses `LICENSE` and `config.json`. |
| Go by the extension alone | `.json` and `.txt` are as often one as the other. |
| Go back to guessing what is rows | That is B311 again. |

**Cost.** A file that is not named `.parquet` again has 4 KiB read. The list will still have gaps, and each is a refusal that names its remedies.

**Tests.** `rows_are_refused_though_their_name_could_be_a_documents` and `what_other_programs_leave_beside_a_table_is_left_out`. No earlier name has moved.
