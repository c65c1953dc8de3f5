//! Which files under a folder belong to its table. The rule is the same on every disk and in object
//! storage.
//!
//! Hive, Impala and Trino write Parquet under other suffixes or none, so a name alone never rules
//! out a finished file: its rows would go missing with no error. Nor do a file's bytes show that it has no
//! rows, since a note can be a table of one column. So a file that is not Parquet is left out only if its
//! name says that it is a side file, and is an error otherwise. A name can mislead, so the user is told of each side
//! file that [could hold rows](could_hold_rows).

use crate::JOB_FOLDER_PREFIX;

/// The empty file that marks a folder as a worker's `--data`.
pub const WORKER_STAMP: &str = "worker-format-1";

/// The file that marks a worker's store if that lies outside its `--data`, or where locks may not work.
pub const STORE_CLAIM: &str = ".lazyjoin-claim";

/// How many of a file's first bytes [`is_table_file`] needs. They hold the whole of a short document.
pub const MARKER_BYTES: u64 = 4096;

/// Parquet's magic numbers. The second is that of an encrypted file, which is recognised so that
/// the reader can refuse it with a clear error.
const MARKERS: [&[u8]; 2] = [b"PAR1", b"PARE"];
/// Impala writes the second.
const EXTENSIONS: [&str; 2] = ["parquet", "parq"];
/// What Hadoop, Impala and Flink call a file until it is whole.
const UNFINISHED_SUFFIXES: [&str; 4] = ["._COPYING_", ".copying", ".inprogress", ".tmp"];

/// How ORC, Avro, Arrow, Feather, SequenceFile and RCFile begin. ORC's is checked apart, since a word can begin so.
const OTHER_MARKERS: [&[u8]; 5] = [b"Obj\x01", b"ARROW1", b"FEA1", b"SEQ\x06", b"RCF\x01"];
const OTHER_EXTENSIONS: [&str; 5] = ["orc", "avro", "arrow", "arrows", "feather"];
const ROWS_EXTENSIONS: &str =
    "csv dat jsonl ndjson numbers ods psv ssv tab tbl tsv xls xlsb xlsm xlsx";
/// Those of documents, pictures, programs, settings, checksums, flags, the state of Spark's streams, and Iceberg's statistics.
const SIDE_EXTENSIONS: &str = "adoc bib cff doc docx htm html md odt pdf pptx rst rtf gif jpeg jpg png svg bat hql \
     ipynb jar java py pyc r scala sh sql avsc cfg conf config ddl dvc ini properties proto qmd qml thrift toml yaml \
     yml asc crc crc32 md5 sha1 sha256 sha512 sig complete ctl done err flag lock log ok pid ready stderr stdout \
     success trg changelog compact delta snapshot sst puffin";
/// Those of them under which programs also write rows.
const DUMP_EXTENSIONS: &str = "err htm html log sql stderr stdout yaml yml";
const CODECS: [&str; 14] = [
    "gz", "gzip", "bz2", "xz", "zst", "zstd", "lz4", "lzo", "snappy", "sz", "br", "brotli",
    "deflate", "zip",
];
/// A name that ends with one of these is that of a file about the table, such as `orders_schema.csv`.
const DESCRIPTIONS: &str = "checksum checksums codebook datadictionary dictionary manifest md5sum md5sums metadata readme \
     schema sha1sums sha256sum sha256sums sha512sums";
/// These also end the names of tables, such as `price_index.csv`, so they count only alone or after [`SUBJECTS`].
const REPORTS: &str =
    "columns counts files index infos list log logs notes statistics stats summary";
/// These can be a table's whole name, as in `report.csv`, so they count only if the file is not in a form for rows.
const DOCUMENTS: &str = "authors bag bagit catalog changelog citation collection config copying croissant datapackage \
     description dict docs done info licence license makefile md5 model nohup notice params partitions report \
     requirements settings sha1 sha256 sha512 slurm state stderr stdout success tagmanifest thumbs version";
const SUBJECTS: &str = "column data dataset etl export file job load manifest partition row run \
                        summary table";

/// Writers keep metadata and unfinished work under such names. `_day=1` is a partition folder,
/// though.
pub fn is_hidden(name: &str) -> bool {
    name.starts_with('.') || (name.starts_with('_') && !name.contains('='))
}

/// Whether a name is no part of a plain table, with all that is under it. The files in a job's folder
/// count only once a log names them.
pub fn is_left_out(name: &str) -> bool {
    is_hidden(name) || is_job_folder(name)
}

pub fn is_job_folder(name: &str) -> bool {
    let id = name.strip_prefix(JOB_FOLDER_PREFIX);
    id.is_some_and(|id| id.len() == 16 && u64::from_str_radix(id, 16).is_ok())
}

/// Such a file is included without a look at its contents, so that if it is damaged the table fails
/// instead of silently losing rows.
pub fn is_named_parquet(name: &str) -> bool {
    let extension = name.rsplit_once('.').map_or("", |(_, extension)| extension);
    EXTENSIONS.iter().any(|it| it.eq_ignore_ascii_case(extension))
}

/// Whether it is named as Hive and Trino name data files: `000001_0`, `20270101_020000_00007_x`.
fn is_named_by_hive(name: &str) -> bool {
    let Some((number, rest)) = name.split_once('_') else { return false };
    let is_number = number.len() >= 6 && number.bytes().all(|it| it.is_ascii_digit());
    is_number && rest.starts_with(|it: char| it.is_ascii_digit()) && !rest.contains('.')
}

pub fn is_parquet(head: &[u8]) -> bool {
    MARKERS.iter().any(|it| head.starts_with(it))
}

/// Whether a file that is not named `.parquet`, and begins with `head`, belongs to the table. An
/// error says why that is ambiguous.
pub fn is_table_file(name: &str, head: &[u8]) -> Result<bool, &'static str> {
    // Hive leaves an empty file for a bucket with no rows.
    if head.is_empty() || UNFINISHED_SUFFIXES.iter().any(|it| name.ends_with(it)) {
        return Ok(false);
    }
    let name = name.to_ascii_lowercase();
    let unpacked = name.rsplit_once('.').filter(|(_, it)| CODECS.contains(it)).map(|it| it.0);
    match is_parquet(head) {
        // The codec in `df.parquet.gzip` is that of its pages. Impala's `.parq` is also how `.parquet` begins.
        true if name.contains(".parq") && !unpacked.is_some_and(is_named_parquet) => {
            Err("it is Parquet, but is named like a backup; end its name with `.parquet` to \
                 take it, or begin it with `_` to leave it out")
        }
        true => Ok(true),
        false if is_named_by_hive(&name) => {
            Err("it is named like a data file, but is damaged or is not Parquet; begin its name \
             with `_` to leave it out")
        }
        false if unpacked.is_some_and(is_named_parquet) => {
            Err("it is compressed as a whole, so its rows cannot be read; decompress it, or \
                 begin its name with `_` to leave it out")
        }
        false if is_side_file(unpacked.unwrap_or(&name), unpacked.is_some(), head) => Ok(false),
        false => Err(
            "it may be a data file that is not Parquet, so its rows would be missing; convert it \
             to Parquet, begin its name with `_` to leave it out, or join or attach a glob \
             such as `FOLDER/**/*.parquet`",
        ),
    }
}

/// Whether a file that [`is_table_file`] has left out is a finished one in a form that a table can have.
pub fn could_hold_rows(name: &str, head: &[u8]) -> bool {
    let is_unfinished = UNFINISHED_SUFFIXES.iter().any(|it| name.ends_with(it));
    let name = name.to_ascii_lowercase();
    let unpacked = name.rsplit_once('.').filter(|(_, it)| CODECS.contains(it)).map(|it| it.0);
    let name = unpacked.unwrap_or(&name);
    let extension = name.rsplit_once('.').map_or("", |it| it.1);
    let has_other_form = is_in(SIDE_EXTENSIONS, extension) && !is_in(DUMP_EXTENSIONS, extension);
    !(head.is_empty() || is_unfinished || has_other_form || is_checkpoint(name, head))
}

/// Spark's streams number the entries of a checkpoint, which often lies in the table's folder. The first for
/// Kafka begins with a zero.
fn is_checkpoint(name: &str, head: &[u8]) -> bool {
    is_number(name) && [&b"v1\n"[..], b"v2\n", b"\0v1\n"].iter().any(|it| head.starts_with(it))
}

/// Whether a file says that it has no rows of the table, as a manifest or a checksum does. `name` is in lower
/// case, and lacks the suffix of any codec.
fn is_side_file(name: &str, is_compressed: bool, head: &[u8]) -> bool {
    let (stem, extension) = name.rsplit_once('.').unwrap_or((name, ""));
    let is_orc = matches!(head, [b'O', b'R', b'C', rest @ ..] if rest.iter().any(|&it| it < b'\t'));
    let has_rows = is_orc
        || OTHER_MARKERS.iter().any(|it| head.starts_with(it))
        || OTHER_EXTENSIONS.contains(&extension);
    // Windows, GDAL and Synology's servers put more than one suffix after a file's name.
    let is_beside_parquet = is_named_parquet(stem)
        || !is_in(ROWS_EXTENSIONS, extension)
            && [".parquet:", ".parquet.aux.", ".parquet@"].iter().any(|it| name.contains(it));
    !has_rows
        && (is_checkpoint(name, head)
            || is_beside_parquet
            || is_about_the_table(stem)
            || is_in(SIDE_EXTENSIONS, extension)
            || is_in(DESCRIPTIONS, extension)
            || is_document(stem, extension, is_compressed, head))
}

/// Whether it has the name of a document, and nothing that suggests rows.
fn is_document(stem: &str, extension: &str, is_compressed: bool, head: &[u8]) -> bool {
    let words = words(stem);
    // No writer of rows puts a brace on a line of its own.
    let is_indented = head.starts_with(b"{\n") || head.starts_with(b"{\r");
    let is_one_object = head.starts_with(b"{")
        && (head.len() as u64) < MARKER_BYTES
        && !head.trim_ascii_end().contains(&b'\n')
        && !head.windows(2).any(|it| it == b"}{");
    let is_json = extension == "json" || head.starts_with(b"{") || head.starts_with(b"[{");
    let may_be_rows = is_in(ROWS_EXTENSIONS, extension)
        || is_json && !is_indented && !is_one_object
        || is_compressed && extension == "txt";
    let is_filler = |it: &&str| is_in(DOCUMENTS, it) || is_in(SUBJECTS, it) || is_number(it);
    // `docs-00001` is a part of a table, and `slurm-4711.out` is not.
    let is_part = words.last().is_some_and(|it| is_number(it) && it.starts_with('0'));
    let is_named_so = match words.as_slice() {
        // Amazon RDS writes these beside the tables of an export.
        ["export", "info", ..] | ["export", "tables", "info", ..] => true,
        ["deletion", "vector", ..] => extension == "bin",
        [date @ .., "notes"] if date.iter().all(|it| is_number(it)) => true,
        [.., last] if is_indented && is_in(DOCUMENTS, last) => true,
        all => all.iter().any(|it| is_in(DOCUMENTS, it)) && all.iter().all(is_filler) && !is_part,
    };
    is_named_so && !may_be_rows
}

fn is_in(list: &str, word: &str) -> bool {
    list.split(' ').any(|it| it == word)
}

fn words(stem: &str) -> Vec<&str> {
    stem.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()).collect()
}

fn is_number(word: &str) -> bool {
    word.bytes().all(|it| it.is_ascii_digit())
}

fn is_about_the_table(stem: &str) -> bool {
    match words(stem).as_slice() {
        // Redshift puts that word right after the prefix of an unload.
        [.., last] if is_in(DESCRIPTIONS, last) || last.ends_with("manifest") => true,
        [first, date @ ..] if is_in(DESCRIPTIONS, first) && date.iter().all(|it| is_number(it)) => {
            true
        }
        [before @ .., last] => is_in(REPORTS, last) && before.iter().all(|it| is_in(SUBJECTS, it)),
        [] => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GZIP: &[u8] = b"\x1f\x8b\x08\0";

    #[test]
    fn data_files_of_other_formats_are_refused() {
        for (name, head) in [
            ("part-0.snappy.orc", &b"ORC\n\0"[..]),
            ("bucket_00000", b"ORC\x11\0\0"),
            ("damaged.ORC", b"\0\0\0\0"),
            ("events", b"Obj\x01"),
            ("t.ipc", b"ARROW1\0\0"),
            ("part-0.parquet.gz", GZIP),
            ("000000_0.gz", GZIP),
            ("part-r-00000", b"1\ta\n"),
            ("part-00000-3f-c000.txt", b"a\n"),
            ("part-00000-3f-c000.json", b"{}\n"),
            ("february.csv", b"id\n1\n"),
            ("daily_stats_2027.CSV.gz", GZIP),
            ("events.json.zst", b"\x28\xb5\x2f\xfd"),
            ("events.json", b"{\"id\": 1}\r\n{\"id\": 2}\r\n"),
            ("daily_stats.csv", b"id\n1\n"),
            ("price_index.csv", b"id\n1\n"),
            ("access_log.csv", b"id\n1\n"),
            ("data.csv", b"id\n1\n"),
            ("000000_0.txt", b"1,a\n"),
            ("0000_part_00", b"1|a\n"),
            ("0000_part_00.gz", GZIP),
            ("000", b"1|a\n"),
            ("export-000000000000", b"id\n1\n"),
            ("data_0_0_0", b"1,a\n"),
            ("clicks+0+0000000100.json", b"{}\n"),
            ("run-1700000000-part-r-00000", b"1,a\n"),
            ("part-00000-3f-c000.xml", b"<ROWS>"),
            ("clicks-1-2027-01-01-10-30-00-3f2a", b"{\"id\":1}{\"id\":2}"),
            ("clicks-1-2027-01-01-10-30-00-3f2a.gz", GZIP),
            ("events.txt", b"{\"id\": 1}\n{\"id\": 2}\n"),
            ("march.xlsx", b"PK\x03\x04"),
            ("march.xls", b"\xd0\xcf\x11\xe0"),
            ("march.zip", b"PK\x03\x04"),
            ("march.sqlite", b"SQLite format 3\0"),
            ("march.json", b"[{\"id\": 1}]"),
            ("march.json", b"{\n  \"data\": [\n"),
            ("march.txt", b"1|a\n"),
            ("march.out", b"1\n"),
            ("march", b"1\x01a\n"),
            ("0", b"1,a\n"),
            ("20270101_003000.json", b"{\"rows\": 3}"),
            ("20270101_003000.txt", b"Done."),
            ("part-0.json", b"{\n  \"rows\": 3\n}\n"),
        ] {
            assert!(is_table_file(name, head).is_err(), "{name}");
        }
    }

    #[test]
    fn side_files_are_left_out() {
        for (name, head) in [
            ("README.md", &b"ORC files were converted.\n"[..]),
            ("notes.txt", b"Loaded nightly."),
            ("manifest", b"{\n"),
            ("export_info_7.json", b"{\n  \"a\": {}\n}\n"),
            ("config.json", b"{}\n"),
            ("schema.avsc", b"{}"),
            ("3f2a-manifest.csv", b"s3://lake/0.parquet\n"),
            ("Data_Dictionary.csv", b"name,meaning\n"),
            ("manifest.json.gz", GZIP),
            ("part-0.parquet.crc", b"crc\0"),
            ("part-0.parquet.json", b"{}"),
            ("part-0.md5", b"d41d"),
            ("part-0.orc.tmp", b"ORC\0"),
            ("docs.tar.gz", GZIP),
            ("partitions.txt", b"day=1"),
            ("empty.csv", b""),
            ("stats.csv", b"rows\n3\n"),
            ("column_stats.csv", b"name,nulls\n"),
            ("row_counts.csv", b"file,rows\n"),
            ("md5sums.csv", b"file,sum\n"),
            ("export_log.csv", b"time,step\n"),
            ("run.log.json", b"{}\n{}\n"),
            ("log.jsonl", b"{}\n{}\n"),
            ("job.log", b"{}\n{}\n"),
            ("stderr.gz", GZIP),
            ("manifest_2027-01-01.csv", b"s3://lake/0.parquet\n"),
            ("data_2027_description.txt", b"Parcels."),
            ("data_dictionary.xlsx", b"PK\x03\x04"),
            ("LICENSE", b"Anyone may"),
            ("load.py", b"import os"),
            ("3f2a.csv.metadata", b"\n\x1b"),
            ("0", b"v1\n{}\n{}\n"),
        ] {
            assert_eq!(is_table_file(name, head), Ok(false), "{name}");
        }
    }

    #[test]
    fn rows_are_refused_though_their_name_could_be_a_documents() {
        let long_row = format!("{{\"text\": \"{}", "a".repeat(MARKER_BYTES as usize));
        for (name, head) in [
            ("product_description.csv", &b"id\n1\n"[..]),
            ("product_description.txt", b"1|a\n"),
            ("payment_success.csv", b"id\n1\n"),
            ("report.csv", b"id\n1\n"),
            ("report.xlsx", b"PK\x03\x04"),
            ("report.ods", b"PK\x03\x04"),
            ("report_2027.xlsm", b"PK\x03\x04"),
            ("state.tab", b"1\ta\n"),
            ("report.json", &long_row.as_bytes()[..MARKER_BYTES as usize]),
            ("state.json", b"[{\"id\": 1}]"),
            ("info", b"{\"id\":1}{\"id\":2}"),
            ("docs-00001.jsonl", b"{}\n"),
            ("docs-00001.gz", GZIP),
            ("config.json", b"{}\n{}\n"),
            ("config.json.gz", GZIP),
            ("drivers_license.json", b"{}\n"),
            ("export_info_1.csv", b"id\n1\n"),
            ("2027_01_notes.csv", b"id\n1\n"),
            ("deletion_vector_1.csv", b"id\n1\n"),
            ("part-0.docs", b"1\n"),
        ] {
            assert!(is_table_file(name, head).is_err(), "{name}");
        }
    }

    #[test]
    fn what_other_programs_leave_beside_a_table_is_left_out() {
        for (name, head) in [
            ("venuemanifest", &b"{\n"[..]),
            ("0.parquet:Zone.Identifier", b"[ZoneTransfer]\r\n"),
            ("0.parquet.aux.xml", b"<PAMDataset>"),
            ("0.parquet@SynoEAStream", b"\0\x05\x16\x07"),
            ("dataset_info.json", b"{\n"),
            ("dataset_infos.json", b"{\"default\": {"),
            ("dataset_dict.json", b"{\"splits\": [\"train\"]}"),
            ("datapackage.json", b"{\n"),
            ("spark_config.json", b"{\r\n"),
            ("deletion_vector_3f2a.bin", b"\x01"),
            ("SHA512SUMS", b"d41d  0.parquet\n"),
            ("md5sum.txt", b"d41d  0.parquet\n"),
            ("tagmanifest-md5.txt", b"d41d  0.parquet\n"),
            ("manifest-sha256.txt", b"d41d  0.parquet\n"),
            ("bag-info.txt", b"Payload-Oxum: 1.1\n"),
            ("NOTICE", b"Includes"),
            ("CITATION.cff", b"cff-version"),
            ("nohup.out", b"Done."),
            ("slurm-4711.out", b"Done."),
            ("day.dvc", b"outs:\n"),
            ("orders.ctl", b"3\n"),
            ("0", b"\0v1\n{}"),
        ] {
            assert_eq!(is_table_file(name, head), Ok(false), "{name}");
        }
    }

    #[test]
    fn a_side_file_could_hold_rows_unless_its_form_rules_that_out() {
        let rows = "shipping_manifest.csv cargo_manifest.csv.gz product_metadata.jsonl access.LOG \
                    notes.txt stats.csv 0.parquet.csv dump.sql orders_schema.xlsx manifest";
        for name in rows.split(' ') {
            assert_eq!(is_table_file(name, b"1\n"), Ok(false), "{name}");
            assert!(could_hold_rows(name, b"1\n") && !could_hold_rows(name, b""), "{name}");
        }
        for name in ["README.md", "0.parquet.crc", "logo.png", "rows.csv.tmp", "load.py", "0"] {
            assert!(!could_hold_rows(name, b"v1\n"), "{name}");
        }
    }

    #[test]
    fn parquet_that_is_named_for_its_codec_is_no_backup() {
        assert_eq!(is_table_file("df.parquet.gzip", b"PAR1\x15"), Ok(true));
        assert!(is_table_file("df.parquet.bak", b"PAR1\x15").is_err());
    }
}
