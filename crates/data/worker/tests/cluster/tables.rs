//! Two small tables, a job that joins them, and the result that it should have.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_array::{ArrayRef, BinaryArray, Float64Array, Int64Array, RecordBatch};
use lazyjoin_model::*;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::DescribedFile;
use lazyjoin_protocol::session::*;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rand::{Rng, SeedableRng};

use crate::harness::Session;

pub const JOB: JobId = JobId(0xabc);
const PARTITIONS: u32 = 16;
const FILES: Sides<u32> = Sides { left: 4, right: 2 };

/// The numbers of a left row and of its partner on the right.
pub type Pair = (i64, Option<i64>);

/// Left row `n` has the key `n / 2`, and right row `n` the key `3 * n`. Each file is a split.
pub struct Job {
    pub descriptor: Arc<JobDescriptor>,
    pub scans: Vec<Scan>,
    rows: Sides<i64>,
}

impl Job {
    /// Every row carries `padding` bytes that do not compress, or without those a coordinate.
    pub async fn new(input: &Path, session: &mut Session, left_rows: i64, padding: usize) -> Job {
        let rows = Sides { left: left_rows, right: left_rows / 8 };
        let (mut scans, mut schemas) = (Vec::new(), Sides::<Schema>::default());
        for side in Side::BOTH {
            for file in 0..FILES[side] {
                let numbers = (file.into()..rows[side]).step_by(FILES[side] as usize).collect();
                write(&input.join(format!("{side}/{file}.parquet")), side, numbers, padding);
            }
            let answer = session
                .ask(Question::Describe {
                    job: JobId(1),
                    folder: side.to_string(),
                    marks: Default::default(),
                    landmarks: None,
                    disks: Vec::new(),
                })
                .await;
            let Answer::Described(mut described) = answer else { panic!("{answer:?}") };
            schemas[side] = described.schemas.remove(0);
            scans.extend((0..).zip(described.files).map(
                |(index, DescribedFile { path, stats, .. })| Scan {
                    keys_only: false,
                    split: SplitId { side, index },
                    location: Location::Input(path),
                    stats,
                    partition_values: Default::default(),
                    deletes: Vec::new(),
                    vector_file: None,
                    part: Part { index: 0, count: 1 },
                    only_dirty: false,
                    number: None,
                    is_result: false,
                },
            ));
        }
        let spec = JoinSpec::new(vec![Sides::from_fn(|_| "key".into())], JoinType::Left);
        let extent = Extent { partitions: PARTITIONS, splits: FILES };
        Job {
            descriptor: Arc::new(JobDescriptor {
                lookups: Vec::new(),
                scans_min: 0,
                output: None,
                overtakes: false,
                groups: None,
                racks: Default::default(),
                job: JOB,
                spec,
                schemas,
                partitioning: Partitioning::plain(1, extent.partitions),
                popular_parts: Vec::new(),
                extent,
                big_side: Side::Left,
                stage: None,
                sieve: None,
            }),
            scans,
            rows,
        }
    }

    pub fn expected(&self) -> Vec<Pair> {
        let partner = |key: i64| (key % 3 == 0 && key / 3 < self.rows.right).then_some(key / 3);
        (0..self.rows.left).map(|left| (left, partner(left / 2))).collect()
    }

    pub fn task(&self, serial: u64, cover: Cover) -> Task {
        Task {
            id: SegmentId { job: JOB, serial },
            cover,
            bytes: MIB,
            result_rows_max: u64::MAX,
            prefers_own_rack: false,
            slice: None,
            twin: None,
        }
    }

    pub fn whole_task(&self, serial: u64) -> Task {
        self.task(serial, self.descriptor.extent.whole())
    }

    /// Names `workers` as the sources of every split.
    pub fn sources(&self, workers: &[u32]) -> JobOrder {
        JobOrder::Sources(self.scans.iter().map(|scan| source(scan.split, workers)).collect())
    }

    /// Opens the job on a worker, and has it scan everything.
    pub async fn scan_all(&self, session: &mut Session) {
        session.order(Order::Open(self.descriptor.clone())).await;
        for scan in &self.scans {
            session.scan(scan).await.unwrap();
        }
    }

    /// Opens the job on a receiver, and gives it a task whose input is on the workers `sources`.
    pub async fn assign(&self, receiver: &mut Session, task: Task, sources: &[u32]) {
        receiver.order(Order::Open(self.descriptor.clone())).await;
        receiver.tell(self.sources(sources)).await;
        receiver.tell(JobOrder::Task(task)).await;
    }
}

pub fn source(split: SplitId, workers: &[u32]) -> Sources {
    Sources { split, workers: workers.iter().copied().map(WorkerId).collect(), kib: 1 }
}

impl Session {
    pub async fn tell(&mut self, order: JobOrder) {
        self.order(Order::Job(JOB, order)).await;
    }

    pub async fn scan(&mut self, scan: &Scan) -> Result<Scanned, Fault> {
        self.tell(JobOrder::Scan(scan.clone())).await;
        self.expect(|event| match event {
            Event::Job(_, JobEvent::Scanned(scanned)) => Some(Ok(scanned.clone())),
            Event::Job(_, JobEvent::ScanFailed { fault, .. }) => Some(Err(fault.clone())),
            _ => None,
        })
        .await
    }

    pub async fn outcome(&mut self, task: Task) -> Result<Written, Fault> {
        self.expect(|event| match event {
            Event::Job(_, JobEvent::Written(id, written)) if *id == task.id => Some(Ok(*written)),
            Event::Job(_, JobEvent::TaskFailed(id, fault)) if *id == task.id => {
                Some(Err(fault.clone()))
            }
            _ => None,
        })
        .await
    }

    /// Waits for a task's segment, and reads it from under `data`.
    pub async fn result(&mut self, task: Task, data: &Path) -> Vec<Pair> {
        let stats = self.outcome(task).await.unwrap().stats;
        let file = File::open(lazyjoin_worker::segment_path(data, task.id, &stats)).unwrap();
        let mut pairs = Vec::new();
        for batch in ParquetRecordBatchReaderBuilder::try_new(file).unwrap().build().unwrap() {
            let batch = batch.unwrap();
            let [left, right] = ["left", "right"].map(|it| batch[it].as_primitive::<Int64Type>());
            pairs.extend(left.values().iter().copied().zip(right));
        }
        pairs.sort();
        pairs
    }
}

fn write(path: &Path, side: Side, numbers: Vec<i64>, padding: usize) {
    let mut random = rand::rngs::SmallRng::seed_from_u64(numbers[0] as u64);
    let keys = numbers.iter().map(|n| if side == Side::Left { n / 2 } else { 3 * n });
    let pads: ArrayRef = if padding > 0 {
        let pad = |_| (0..padding).map(|_| random.random()).collect::<Vec<u8>>();
        Arc::new(BinaryArray::from_iter_values(numbers.iter().map(pad)))
    } else {
        let coordinate = |_| f64::from(random.random_range(36_000_000..58_000_000)) / 1e6;
        Arc::new(Float64Array::from_iter_values(numbers.iter().map(coordinate)))
    };
    let columns: [(String, ArrayRef); 3] = [
        ("key".into(), Arc::new(Int64Array::from_iter_values(keys))),
        (format!("{side}_padding"), pads),
        (side.to_string(), Arc::new(Int64Array::from(numbers))),
    ];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let mut writer =
        ArrowWriter::try_new(File::create(path).unwrap(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.close().unwrap();
}
