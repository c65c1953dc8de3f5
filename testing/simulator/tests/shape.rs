//! The testbed's size `real-shape` is a scale model of the full join, and must stay one.

use std::fs::File;
use std::path::Path;

use lazyjoin_model::{JoinSpec, JoinType, Part, PartitionValues, Side, Sides, Span, SplitId};
use lazyjoin_rows::{Content, ExecContext, Keep, Origin, ResolvedJoin, Run, Split};
use lazyjoin_sandbox::data::{Keys, Nightly};
use lazyjoin_scenarios::read_definition;
use lazyjoin_simulator::scale::{Planned, Setting, plan};

/// The parts of a testbed size that a plan depends on.
#[derive(serde::Deserialize)]
struct Size {
    workers: usize,
    input_per_worker: bytesize::ByteSize,
    files_per_worker: u64,
    memory: bytesize::ByteSize,
    threads: usize,
}

/// The sizes of the pieces in which the big table's rows are handled.
#[derive(Debug)]
struct Shape {
    partitions: f64,
    run_rows: f64,
    /// What one run has of one partition, if it has any.
    partition_rows: f64,
    /// What one run has of one band, and the partitions among which a division sorts that.
    cell_rows: f64,
    band_partitions: f64,
    /// What one sender has of one band, over its memory for runs.
    band_part: f64,
    /// What one sender has of one partition.
    block_rows: f64,
    /// What one sender has of one task, in the input's bytes.
    pull_bytes: f64,
    /// How often a sender fills its memory for runs.
    spills: f64,
}

impl Shape {
    /// The real leader plans the join, and the real scan cuts `file` into runs for that plan.
    fn of(arguments: &str, file: &Path) -> Shape {
        let stats = lazyjoin_rows::describe(file).unwrap().stats;
        let decoded_ratio = stats.decoded_bytes as f64 / stats.bytes as f64;
        let setting = Setting { decoded_ratio, ..Setting::parse(arguments).unwrap() };
        let planned = plan(setting);
        let (budget, runs) = (setting.budget(), scan(file, &planned, setting));
        // The last run has what was left.
        let whole = &runs[..runs.len() - 1];
        let run_rows = whole.iter().map(Run::rows).sum::<u64>() as f64 / whole.len() as f64;
        let rows = runs.iter().map(Run::rows).sum::<u64>() as f64;
        let share_bytes = setting.gigabytes * 1e9 / setting.workers as f64;
        let files_in_share = share_bytes / file.metadata().unwrap().len() as f64;
        let partitions = f64::from(planned.partitioning.partitions);
        let spread = run_rows / partitions;
        let run_bytes = runs.iter().map(Run::bytes).sum::<u64>() as f64;
        let spills = files_in_share * run_bytes / budget.runs.memory_bytes as f64;
        let cells = f64::from(runs[0].bands().cells());
        Shape {
            partitions,
            run_rows,
            partition_rows: spread / (1.0 - (-spread).exp()),
            cell_rows: run_rows / cells,
            band_partitions: partitions / cells,
            band_part: spills / cells,
            block_rows: files_in_share * rows / partitions,
            pull_bytes: planned.task_bytes as f64 / setting.workers as f64,
            spills,
        }
    }
}

fn scan(file: &Path, planned: &Planned, setting: Setting) -> Vec<Run> {
    let described = lazyjoin_rows::describe(file).unwrap();
    let spec = JoinSpec::new(vec![Sides::from_fn(|_| "parcel_id".into())], JoinType::Semi);
    let resolved = ResolvedJoin::new(&Sides::from_fn(|_| described.schema.clone()), &spec).unwrap();
    let split = Split {
        id: SplitId { side: Side::Left, index: 0 },
        origin: Origin::Disk { file: &File::open(file).unwrap(), sums: &described.sums },
        part: Part { index: 0, count: 1 },
        partition_values: PartitionValues::NONE,
        deletes: &[],
        test: None,
        guide: None,
        is_result: false,
        page_spiller: &lazyjoin_rows::page_spiller_in_memory(),
    };
    let partitioning = &planned.partitioning;
    let keep = Keep { partitions: Span::new(0, partitioning.partitions), content: Content::Rows };
    let (cancelled, steps) = &Default::default();
    let memory_bytes = setting.budget().scan_bytes() as usize;
    let (context, mut runs) = (ExecContext { memory_bytes, cancelled, steps }, Vec::new());
    let sink = |run, _| {
        runs.push(run);
        Ok(())
    };
    lazyjoin_rows::scan(&resolved, partitioning, split, keep, context, sink).unwrap();
    runs
}

#[test]
fn the_real_shape_is_planned_like_the_full_size() {
    let dir = tempfile::tempdir().unwrap();
    let data = Nightly { bytes: 48_000_000, files: 2, keys: Keys::Uniform, seed: 1 };
    let scans = data.generate(dir.path()).unwrap().left;
    let file = scans.dir.join(&scans.files[0].name);

    let size: Size = read_definition("real-shape").unwrap();
    let model = format!(
        "--workers {} --gigabytes {} --file-megabytes {} --memory-mib {} --cores {}",
        size.workers,
        (size.input_per_worker.0 * size.workers as u64) as f64 / 1e9,
        (size.input_per_worker.0 / size.files_per_worker) as f64 / 1e6,
        size.memory.0 >> 20,
        size.threads,
    );
    for keys in ["zipf", "uniform"] {
        let shapes = ["", &model].map(|it| Shape::of(&format!("{it} --keys {keys}"), &file));
        let [full, model] = &shapes;
        println!("{keys}: {shapes:#.2?}");
        let is_within = |factor: f64, figure: fn(&Shape) -> f64| {
            (1.0 / factor..factor).contains(&(figure(model) / figure(full)))
        };
        assert!(is_within(1.35, |it| it.partition_rows), "{shapes:?}");
        assert!(is_within(2.0, |it| it.block_rows), "{shapes:?}");
        assert!(is_within(2.0, |it| it.pull_bytes), "{shapes:?}");
        assert!(is_within(2.5, |it| it.spills), "{shapes:?}");
        // Both levels have work to do, and the model makes neither of them easier.
        assert!((20.0..full.cell_rows).contains(&model.cell_rows), "{shapes:?}");
        assert!((full.band_part..0.5).contains(&model.band_part), "{shapes:?}");
        assert!(model.band_partitions > 16.0 && full.band_partitions < 512.0, "{shapes:?}");
        assert!(model.run_rows > 6400.0, "{shapes:?}");
        assert!(model.partitions > 6400.0, "{shapes:?}");
    }
}
