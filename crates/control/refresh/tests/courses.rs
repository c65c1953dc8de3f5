//! Which files a refresh joins again, and why it joins in full.

use lazyjoin_model::{
    Checksum, DeleteFile, DeleteFiles, Deletes, FileStats, JobId, JoinSpec, JoinType, Location,
    Object, PartitionValues, Reason, Schema, Side, Sides, Table, TableFile, Url,
};
use lazyjoin_refresh::{Base, Course, Inputs, JoinedRows};

/// Each word is a file: a digit for its day, if it has one, and a letter for its contents.
fn table(files: &str, file_bytes: u64) -> Table {
    let file = |(position, word): (usize, &str)| {
        let (day, contents) = word.split_at(word.len() - 1);
        let path =
            if day.is_empty() { format!("{position}") } else { format!("day={day}/{position}") };
        let checksum = Checksum(contents.as_bytes()[0].into());
        TableFile {
            partition_values: PartitionValues::of_path(&path),
            location: Location::Input(path),
            stats: FileStats { bytes: file_bytes, rows: 10, checksum, ..FileStats::default() },
            deletes: Vec::new(),
            holders: Vec::new(),
        }
    };
    Table::new(
        JobId(1),
        Schema::default(),
        files.split_whitespace().enumerate().map(file).collect(),
    )
}

fn scans(files: &str) -> Table {
    table(files, 1000)
}

/// The course of a second refresh. Each file is shown by its group, with `+` if it is joined whole.
fn second(before: &Table, after: &Table) -> Result<String, Reason> {
    let (spec, small) = (JoinSpec::new(Vec::new(), JoinType::Inner), table("p", 10));
    let inputs = |left| {
        let tables: Sides<&Table> = Sides { left, right: &small };
        let files = tables.map(|table| (0..table.files.len() as u32).collect());
        Inputs {
            spec: &spec,
            tables,
            files,
            seed: 1,
            lookups: Vec::new(),
            lookup_users: Sides::default(),
            is_refreshable_in_part: true,
        }
    };
    let record = &Course::new(&Err(Reason::NoTable), &inputs(before)).record;
    let table = &table("", 0);
    let base = Base {
        record,
        table,
        is_current: true,
        is_reachable: &|_| true,
        set_max: u64::MAX,
        list_max: u64::MAX,
        gives_back_columns: &|| false,
    };
    let course = Course::new(&Ok(base), &inputs(after));
    let mark = |part| if part == JoinedRows::Dirty { "" } else { "+" };
    let files = course.members.iter().map(|it| format!("{}{}", it.group, mark(it.part)));
    course.full.map_or(Ok(Vec::from_iter(files).join(" ")), Err)
}

#[test]
fn only_new_files_and_groups_that_lost_one_are_joined_whole() {
    for (before, after, expected) in [
        ("1a 2b 3c", "1a 2b 3c 4d", "0 1 2 3+"),
        ("1a 2b 3c", "2b 2x 3c", "0 0+ 1"),
        ("1a 1b 2c 3d", "1b 2c 3d", "2+ 0 1"),
        // A file is known by its contents and its partition, and equal files count as often as they occur.
        ("1a 2b 3c", "3c 2b 1a", "2 1 0"),
        ("1a 2b 3c", "1x 2b 3c", "2+ 0 1"),
        ("1a 2b 3c", "4a 2b 3c", "2+ 0 1"),
        ("1a 2b", "1a 1a 2b", "0+ 0 1"),
        ("1a 1a 2b 3c", "1a 2b 3c", "2+ 0 1"),
        ("a b c", "b c d", "0 1 2+"),
        ("a a b", "a b", "0 1"),
    ] {
        assert_eq!(
            second(&scans(before), &scans(after)),
            Ok(expected.into()),
            "{before} to {after}"
        );
    }
}

#[test]
fn as_many_other_deleted_rows_make_another_file() {
    let with_deleted = |position| {
        let mut table = scans("1a 2b 3c");
        table.files[0].deletes.push(Deletes::Bitmap { rows: 1, bytes: vec![position] });
        table
    };
    assert_eq!(second(&with_deleted(1), &with_deleted(1)), Ok("0 1 2".into()));
    assert_eq!(second(&with_deleted(1), &with_deleted(2)), Ok("2+ 0 1".into()));
}

#[test]
fn neighbouring_partitions_share_a_group_if_there_are_many() {
    let days = |first| scans(&String::from_iter((first..1300).map(|day| format!("{day}a "))));
    let course = second(&days(1000), &days(1001)).unwrap();
    assert!(course.starts_with("99+ 99+ 0 0 0 1 ") && course.ends_with(" 98 98 98"), "{course}");
}

#[test]
fn the_groups_of_a_long_history_grow_towards_its_middle_until_they_lose_rows() {
    let days =
        |first| table(&String::from_iter((first..2000).map(|it| format!("{it}a "))), 1 << 30);
    let sizes = |first| {
        let course = second(&days(1000), &days(first)).unwrap();
        let files = Vec::from_iter(course.split(' '));
        Vec::from_iter(files.chunk_by(|a, b| a == b).map(<[_]>::len))
    };
    assert_eq!(sizes(1000), [1, 3, 12, 48, 192, 334, 308, 77, 19, 5, 1]);
    assert_eq!(sizes(1017)[..9], [1, 3, 10, 10, 10, 10, 3, 192, 334]);
}

#[test]
fn large_files_with_no_partitions_share_a_group_until_it_loses_one() {
    let (all, large) = ("a b c d e f g h i j k l m n o p q r s t", |files| table(files, 1 << 30));
    let shared = ["2"; 18].join(" ");
    assert_eq!(second(&large(all), &large(all)), Ok(format!("0 1 {shared}")));
    let grown = all.to_owned() + " u v";
    assert_eq!(second(&large(all), &large(&grown)), Ok(format!("0 1 {shared} 3+ 4+")));
    let split = format!("0 1 2+ 3+ 4+ 5+ 6+ {}", ["7+"; 12].join(" "));
    assert_eq!(second(&large(all), &large(&all[..all.len() - 2])), Ok(split));
}

#[test]
fn what_cannot_be_proved_or_would_not_pay_is_joined_in_full() {
    let old = scans("1a 2b 3c");
    assert_eq!(second(&old, &scans("1x 2y 3c")), Ok("1+ 2+ 0".into()));
    assert_eq!(second(&old, &scans("1x 2y 3z")), Err(Reason::MostFiles));
    let wider = Table { schema: Schema(vec![1]), ..old.clone() };
    assert_eq!(second(&old, &wider), Err(Reason::SchemaChanged(Side::Left)));
    assert_eq!(second(&old, &table("1a", 1)), Err(Reason::Outgrown));

    for (url, expected) in
        [("s3://lake/a", Ok("0".into())), ("file:///a", Err(Reason::Unproved(Side::Left)))]
    {
        let mut stored = scans("a");
        let object = Object { url: Url::parse(url).unwrap(), etag: "1".into() };
        stored.files[0].location = Location::Object(object.into());
        assert_eq!(second(&stored, &stored), expected);
    }
}

#[test]
fn a_stamp_in_hdfs_proves_nothing() {
    let (mut table, url) = (scans("a"), Url::parse("hdfs://name/a").unwrap());
    table.files[0].location = Location::Object(Object::stamped(url, "1", "").into());
    assert_eq!(second(&table, &table), Err(Reason::Unproved(Side::Left)));
}

#[test]
fn a_file_of_a_table_format_is_known_only_by_its_stamp_and_those_of_its_deletes() {
    let with_stamps = |stamps: [Option<&str>; 2]| {
        let [data, object] = stamps.map(|changed| {
            let url = Url::parse("file:///a").unwrap();
            changed.map_or(Object::immutable(url.clone()), |it| Object::stamped(url, "1", it))
        });
        let (mut table, files) = (scans("1a 2b 3c"), vec![DeleteFile { object, bytes: 1 }]);
        table.files[0].location = Location::Object(data.into());
        table.files[0].deletes.push(Deletes::Files(DeleteFiles { key: None, files }));
        table
    };
    let (old, new) = (Some("old"), Some("new"));
    let before = with_stamps([old, old]);
    assert_eq!(second(&before, &before), Ok("0 1 2".into()));
    for (changed, unknown) in [([new, old], [None, old]), ([old, new], [old, None])] {
        assert_eq!(second(&before, &with_stamps(changed)), Ok("2+ 0 1".into()));
        let unknown = with_stamps(unknown);
        assert_eq!(second(&unknown, &unknown), Err(Reason::Unproved(Side::Left)));
        // A job that is repeated after an upgrade must know its inputs again.
        assert_eq!(unknown.digest(), before.digest());
    }
}
