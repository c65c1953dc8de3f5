//! The stages of a refresh, run by hand for one night and compared with a full join.

use std::rc::Rc;
use std::sync::Arc;

use arrow_array::types::Int64Type;
use arrow_array::{ArrayRef, BooleanArray, Int64Array, ListArray, RecordBatch, StringArray};
use arrow_schema::{DataType, TimeUnit};
use lazyjoin_model::{
    Classes, Cover, Deletes, Emits, JoinSpec, JoinType, RowChecksum, Side, Sides, Span, SplitId,
    StageKind, StagePlan, StageTotals,
};
use lazyjoin_rows::*;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{WriterProperties, WriterVersion};
use rand::prelude::*;
use roaring::RoaringTreemap;

use crate::pipeline::*;

type File = Vec<u8>;

struct Refresh {
    spec: JoinSpec,
    stage: StagePlan,
}

impl Refresh {
    fn new(tables: &Sides<File>, spec: JoinSpec, big: Side, bits: u8) -> Refresh {
        let schemas = plain_job(&tables.map(|it| vec![it.clone()]), &spec).schemas;
        let (kind, how, classes) = (StageKind::Tally, spec.how, Classes { seed: 7, bits });
        let (may_alter_keys, dirty, wanted, hints) = Default::default();
        let stage = StagePlan {
            kind,
            how,
            schemas,
            big,
            classes,
            may_alter_keys,
            dirty,
            wanted,
            hints,
            listing: None,
            result: None,
            lookups: Vec::new(),
        };
        Refresh { spec, stage }
    }

    fn job(&self, kind: StageKind, left: &[File], right: &[File]) -> Job {
        let stage = StagePlan { kind, ..self.stage.clone() };
        let resolve = |tables: &_| ResolvedJoin::of_stage(tables, &self.spec, &stage);
        let mut job =
            Job::resolved_by(left, if right.is_empty() { left } else { right }, resolve).unwrap();
        job.splits.right.retain(|_| !right.is_empty());
        job
    }

    fn run(&self, kind: StageKind, left: &[File], right: &[File]) -> File {
        self.job(kind, left, right).segment().unwrap()
    }

    fn set(&self, files: &[&File]) -> KeyTest {
        let rows = |file: &File| read(file.clone()).num_rows() as u64;
        let mut set =
            ClassSet::with_room(files.iter().map(|it| rows(it)).sum(), self.stage.classes);
        for &file in files {
            let remote: Rc<dyn Remote> = Rc::new(file.clone());
            let (origin, context) = (Origin::Remote(&remote), context(MEMORY_BYTES_MIN));
            set.add_file((origin, rows(file)), &page_spiller_in_memory(), context).unwrap();
        }
        KeyTest { classes: self.stage.classes, set: Arc::new(set), other_set: None, sieve: None }
    }

    /// Each table comes with its test, the big one first.
    fn join(&self, emits: Emits, tables: [(&[File], Option<&KeyTest>); 2]) -> (File, RowChecksum) {
        let tables = Sides::from_fn(|side| tables[usize::from(side != self.stage.big)]);
        let mut job = self.job(StageKind::Join(emits), tables.left.0, tables.right.0);
        job.tests = tables.map(|it| it.1.cloned());
        let (joined, file) = job.join(job.input(job.extent().whole()).unwrap()).unwrap();
        assert_eq!(joined.input_checksums, job.shipped().unwrap());
        (file, joined.classes)
    }

    /// Returns the file's new vector.
    fn strike(
        &self,
        file: &File,
        dead: &RoaringTreemap,
        test: &KeyTest,
    ) -> (RoaringTreemap, StageTotals) {
        let mut job = self.job(StageKind::Strike, std::slice::from_ref(file), &[]);
        let (split, mut bytes) = (SplitId { side: Side::Left, index: 0 }, Vec::new());
        dead.serialize_into(&mut bytes).unwrap();
        job.deletes.insert(split, Deletes::Bitmap { rows: dead.len(), bytes });
        job.tests.left = Some(test.clone());
        let totals = job.scan(Side::Left, 0, Span::new(0, 0)).unwrap().0.totals.stage.unwrap();
        let (input, mut segment) = (job.input(job.extent().whole()).unwrap(), Vec::new());
        join(&job.resolved, input, context(MEMORY_BYTES_MIN), &mut segment, &scratch_in_memory)
            .unwrap();
        assert_eq!(segment.len() as u64, 1 + totals.vector_bytes);
        let vector = segment.get(9..).map(|it| RoaringTreemap::deserialize_from(it).unwrap());
        assert_eq!(vector.as_ref().map_or(0, RoaringTreemap::len), totals.dead_rows);
        (vector.unwrap_or_default(), totals)
    }

    /// The rows that are left of a segment after a strike.
    fn survivors(&self, (file, live): &(File, RowChecksum), test: &KeyTest) -> Vec<String> {
        let (dead, totals) = self.strike(file, &RoaringTreemap::new(), test);
        assert_eq!(totals.kept + totals.struck, *live);
        let (still_dead, again) = self.strike(file, &dead, &self.set(&[]));
        assert_eq!((&still_dead, again.kept, again.struck.rows), (&dead, totals.kept, 0));
        let is_live = BooleanArray::from_iter((0..live.rows).map(|row| Some(!dead.contains(row))));
        visible(arrow_select::filter::filter_record_batch(&read(file.clone()), &is_live).unwrap())
    }
}

fn plain_job(tables: &Sides<Vec<File>>, spec: &JoinSpec) -> Job {
    Job::resolved_by(&tables.left, &tables.right, |it| ResolvedJoin::new(it, spec)).unwrap()
}

fn visible(mut rows: RecordBatch) -> Vec<String> {
    if let Ok(hidden) = rows.schema().index_of(CLASS_COLUMN) {
        rows.remove_column(hidden);
    }
    lines(&rows)
}

fn table(payload: &str, key_type: &DataType, rows: &[(Option<i64>, Option<u8>)]) -> File {
    let numbers: ArrayRef = Arc::new(Int64Array::from_iter(rows.iter().map(|row| row.0)));
    let keys = arrow_cast::cast(&numbers, key_type).unwrap();
    let texts =
        StringArray::from_iter(rows.iter().map(|row| row.1.map(|it| "x".repeat(it.into()))));
    let columns = [("key", keys, true), (payload, Arc::new(texts), true)];
    parquet(&RecordBatch::try_from_iter_with_nullable(columns).unwrap())
}

fn random_rows(random: &mut StdRng, count: usize) -> Vec<(Option<i64>, Option<u8>)> {
    let mut below = |end: u8| random.random_range(0..=end).checked_sub(1);
    (0..count).map(|_| (below(40).map(i64::from), below(2))).collect()
}

/// The small table changes, and the big one loses a file and gains one.
fn check_night(spec: JoinSpec, big: Side, key_type: &DataType, seed: u64) {
    let random = &mut StdRng::seed_from_u64(seed);
    let [lost, old, new] =
        [5, 60, 5].map(|rows| [table("scan", key_type, &random_rows(random, rows))]);
    let mut rows = random_rows(random, 50);
    let before = [table("parcel", key_type, &rows)];
    rows.splice(..4, [random_rows(random, 3), vec![rows[10]; 2]].concat());
    rows.shuffle(random);
    let after = [table("parcel", key_type, &rows)];

    let sides = |of_big: &[File], of_small: &[File]| {
        Sides::from_fn(|side| if side == big { of_big } else { of_small }.to_vec())
    };
    let bits = [3, 32][seed as usize % 2];
    let it = Refresh::new(&sides(&old, &before).map(|it| it[0].clone()), spec.clone(), big, bits);
    let index = it.run(StageKind::Tally, &before, &[]);
    let change = it.run(StageKind::Tally, &after, std::slice::from_ref(&index));
    assert!((1..=8).contains(&read(change.clone()).num_rows()));
    assert_eq!(read(it.run(StageKind::Tally, &after, &[index, change.clone()])).num_rows(), 0);

    let (dirty, new_keys) = (it.set(&[&change]), it.run(StageKind::Keys, &new, &[]));
    let (mut found, mut lost_keys) = (Vec::new(), it.run(StageKind::Keys, &lost, &[]));
    if spec.how.emits_pairs() || big == Side::Left {
        let join = |tables| it.join(Emits::NoLoneRows, tables);
        let either = KeyTest { other_set: Some(it.set(&[&new_keys]).set), ..dirty.clone() };
        found.extend(it.survivors(&join([(&old, None), (&before, None)]), &dirty));
        found.extend(visible(read(join([(&old, Some(&dirty)), (&after, Some(&either))]).0)));
        found.extend(visible(read(join([(&new, None), (&after, Some(&either))]).0)));
        lost_keys = it.run(StageKind::Keys, &new, &[join([(&lost, None), (&before, None)]).0]);
    }
    let tonight = [old.clone(), new].concat();
    if spec.how.emits_alone(big.other()) {
        let (all, yesterday) = (it.set(&[&change, &new_keys, &lost_keys]), [lost, old].concat());
        let join = |tables| it.join(Emits::OnlyLoneRows, tables);
        found.extend(it.survivors(&join([(&yesterday, None), (&before, None)]), &all));
        found.extend(visible(read(join([(&tonight, Some(&all)), (&after, Some(&all))]).0)));
    }
    found.sort();
    let full = plain_job(&sides(&tonight, &after), &spec).segment().unwrap();
    assert_eq!(found, lines(&read(full)), "seed {seed}, big {big}, {key_type}, {spec:?}");
}

fn spec(key: &str, how: JoinType) -> JoinSpec {
    let suffixes = Sides::from_fn(|side| format!("_{side}"));
    JoinSpec { suffixes, ..JoinSpec::new(vec![Sides::from_fn(|_| key.into())], how) }
}

#[test]
fn a_night_has_the_rows_of_a_full_join() {
    let mut seeds = 0..;
    for (how, big) in JoinType::ALL.into_iter().flat_map(|how| Side::BOTH.map(|big| (how, big))) {
        let payload = if big == Side::Left { "scan" } else { "parcel" };
        let predicates = Sides::from_fn(|_| Some("key IS NULL OR key % 7 <> 0".into()));
        for spec in [
            spec("key", how),
            spec("key<=>key", how),
            JoinSpec { select: vec![payload.into()], ..spec("key", how) },
            JoinSpec { predicates: predicates.clone(), ..spec("key", how) },
            JoinSpec { predicates, ..spec("key+100%(key%7)", how) },
        ] {
            check_night(spec, big, &DataType::Int64, seeds.next().unwrap());
        }
    }
}

#[test]
fn a_key_of_any_type_has_the_same_class_in_the_result() {
    let timestamp = DataType::Timestamp(TimeUnit::Nanosecond, None);
    let decimals = [9, 18, 30].map(|digits| DataType::Decimal128(digits, 2));
    let others = [DataType::Int8, DataType::UInt32, DataType::Utf8, DataType::Date64, timestamp];
    for key_type in decimals.iter().chain(&others) {
        check_night(spec("key", JoinType::Full), Side::Left, key_type, 1);
    }
}

#[test]
fn a_tally_adds_up_however_it_is_cut_and_beyond_its_memory() {
    let rows = |keys: std::ops::Range<i64>| Vec::from_iter(keys.map(|key| (Some(key), None)));
    let file = |keys| table("parcel", &DataType::Int64, &rows(keys));
    let tables = Sides { left: table("scan", &DataType::Int64, &[]), right: file(0..1) };
    let it = Refresh::new(&tables, spec("key", JoinType::Inner), Side::Left, 60);
    let index = it.run(StageKind::Tally, &[file(0..100_000)], &[]);
    let after = [file(3..50_000), file(50_000..100_004)];
    let mut job = it.job(StageKind::Tally, &after, std::slice::from_ref(&index));
    job.partitioning.partitions = 1;
    assert_eq!(read(job.segment().unwrap()).num_rows(), 7);

    let whole = job.extent().whole();
    let piece = |left| {
        let cover = Cover { splits: Sides { left, ..whole.splits }, ..whole };
        job.join(job.input(cover).unwrap()).unwrap().1
    };
    let index = [index, piece(Span::new(0, 1)), piece(Span::new(1, 3))];
    assert_eq!(read(it.run(StageKind::Tally, &after, &index)).num_rows(), 0);
}

#[test]
fn a_set_is_loaded_from_a_quarter_of_a_tally_and_has_its_sum() {
    let rows = Vec::from_iter((0..20_000).map(|key| (Some(key), None)));
    let tables = Sides::from_fn(|side| table(&side.to_string(), &DataType::Int64, &rows));
    let it = Refresh::new(&tables, spec("key", JoinType::Inner), Side::Left, 28);
    let job = it.job(StageKind::Tally, &[tables.right], &[]);
    let (joined, file) = job.join(job.input(job.extent().whole()).unwrap()).unwrap();

    let (bytes, mut fetched) = (file.len() as u64, vec![0; file.len()]);
    let ranges = ClassSet::ranges_in_file(&file[file.len() - 1024..], bytes).unwrap();
    assert!(ranges.iter().map(|it| it.end - it.start).sum::<u64>() < bytes / 4);
    for range in ranges.into_iter().chain(std::iter::once(bytes - 1024..bytes)) {
        let range = range.start as usize..range.end as usize;
        fetched[range.clone()].copy_from_slice(&file[range]);
    }
    let (mut set, remote) =
        (ClassSet::with_room(joined.stats.rows, it.stage.classes), Rc::new(fetched) as _);
    let origin = (Origin::Remote(&remote), joined.stats.rows);
    let sum = set.add_file(origin, &page_spiller_in_memory(), context(MEMORY_BYTES_MIN));
    assert_eq!(sum.unwrap(), joined.classes.hash_sum);
    assert_eq!(set.checksum(), it.set(&[&file]).set.checksum());
}

/// Its keys differ only in where their parts meet, in nulls against empty strings, or far from their start.
#[test]
fn lone_rows_are_decided_from_few_repeats_of_every_distinct_key() {
    let long = ["1", "2"].map(|end| "a".repeat(60) + end);
    let parts = [None, Some(""), Some("\0"), Some("a"), Some("aa"), Some(&long[0]), Some(&long[1])];
    let file = |rows: &[usize]| {
        let part = |at: fn(usize) -> usize| -> ArrayRef {
            Arc::new(StringArray::from_iter(rows.iter().map(|&row| parts[at(row)])))
        };
        let columns = [("one", part(|it| it / 7), true), ("two", part(|it| it % 7), true)];
        parquet(&RecordBatch::try_from_iter_with_nullable(columns).unwrap())
    };
    let (all, short) = (0..49, (0..35).filter(|it| it % 7 < 5));
    let big = Vec::from_iter(short.cycle().take(10_000).chain(0..48));
    let tables = Sides { left: file(&Vec::from_iter(all)), right: file(&big) };
    let keys = ["one<=>one", "two<=>two"].map(|it| Sides::from_fn(|_| it.into()));
    let it = Refresh::new(&tables, JoinSpec::new(keys.into(), JoinType::Anti), Side::Right, 32);
    let job = it.job(StageKind::Join(Emits::OnlyLoneRows), &[tables.left], &[tables.right]);
    assert!(job.shipped().unwrap().right.rows < 1000);
    assert_eq!(visible(read(job.segment().unwrap())), lines(&read(file(&[48]))));
}

#[test]
fn hits_are_decoded_alike_in_every_encoding_and_at_any_density() {
    const ROWS: usize = 20_000;
    let random = &mut StdRng::seed_from_u64(1);
    let mut values = |distinct: i64| {
        let mut value = |row| {
            (row < 9000 || random.random_ratio(3, 4)).then(|| random.random_range(0..distinct))
        };
        Int64Array::from_iter((0..ROWS).map(&mut value))
    };
    let cast = |values: Int64Array, to| arrow_cast::cast(&values, &to).unwrap();
    let long = |row| "y".repeat(if row % 997 == 0 { 100_000 } else { row % 50 });
    let lengths = values(4);
    let lists = lengths.iter().map(|it| it.map(|length| (0..length).map(Some)));
    let keys = cast(Int64Array::from_iter_values(0..ROWS as i64), DataType::Utf8);
    let rows = batch([
        ("few", cast(values(5), DataType::Utf8)),
        ("key", keys.clone()),
        ("number", Arc::new(values(1 << 40))),
        ("text", cast(values(1 << 40), DataType::Utf8)),
        ("long", Arc::new(StringArray::from_iter_values((0..ROWS).map(long)))),
        ("float", cast(values(1000), DataType::Float32)),
        ("flag", cast(values(2), DataType::Boolean)),
        ("decimal", cast(values(1000), DataType::Decimal128(30, 2))),
        ("list", Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(lists))),
    ]);
    let paged = || {
        let properties = WriterProperties::builder().set_max_row_group_row_count(Some(7000));
        properties.set_write_batch_size(100).set_data_page_row_count_limit(700)
    };
    let second =
        || paged().set_writer_version(WriterVersion::PARQUET_2_0).set_dictionary_enabled(false);
    let files = [
        paged().set_dictionary_page_size_limit(10_000).set_compression(Compression::SNAPPY),
        paged().set_dictionary_enabled(false),
        second().set_column_encoding("float".into(), Encoding::BYTE_STREAM_SPLIT),
    ];
    for file in files.map(|properties| parquet_with(&rows, properties.build())) {
        for one_in in [1, 3, 40, 3000] {
            let is_hit = (0..ROWS).map(|_| Some(random.random_ratio(1, one_in)));
            let hits =
                arrow_select::filter::filter(&keys, &BooleanArray::from_iter(is_hit)).unwrap();
            let tables =
                Sides { left: file.clone(), right: parquet(&batch([("key", hits.clone())])) };
            let (spec, files) = (spec("key", JoinType::Semi), tables.map(|it| vec![it.clone()]));
            let it = Refresh::new(&tables, spec.clone(), Side::Left, 60);
            let mut job = plain_job(&files, &spec);
            let expected = lines(&read(job.segment().unwrap()));
            job.tests.left = Some(it.set(&[&it.run(StageKind::Tally, &files.right, &[])]));
            assert!(job.shipped().unwrap().left.rows < hits.len() as u64 + 20);
            assert!(lines(&read(job.segment().unwrap())) == expected, "one in {one_in}");
        }
    }
}
