//! What becomes of a replicated version after its replacement, and after an upgrade.

use std::time::Duration;

use lazyjoin_catalog::{
    Catalog, JobCommand, Leaving, QuorumCommand, Replicas, TableCommand, WorkerCommand,
};
use lazyjoin_model::{
    Address, Failure, FileStats, Incarnation, Inode, JobId, JobRequest, Landmark, Location,
    Redundancy, Schema, Site, Table, TableFile, Timestamp, Work, WorkerId, WorkerRecord,
    fallback_name,
};

const OWNERS: [WorkerId; 2] = [WorkerId(0), WorkerId(1)];

fn three_workers(protocol: u16) -> Catalog {
    let mut catalog = Catalog::default();
    catalog.apply(QuorumCommand::BeginProtocol(protocol)).unwrap();
    for worker in 0..3 {
        let (address, site) = (Address(format!("w{worker}:1")), Site::default());
        catalog
            .apply(WorkerCommand::Enrol(WorkerRecord {
                address,
                site,
                incarnation: Incarnation(1),
            }))
            .unwrap();
    }
    catalog
}

/// Each night's table has one file of its own, and that of the night before leaves.
fn attach(night: u64, catalog: &mut Catalog) {
    let (job, rule, path) = (JobId(night), Redundancy::TwoWorkers, format!("t/{night}"));
    let request =
        JobRequest::new(format!("night-{night}"), "t".into(), Duration::ZERO, Work::attach("t"));
    let (request, (sources, plan, expects)) =
        (JobRequest { replace: true, ..request }.into(), Default::default());
    catalog
        .apply(JobCommand::Submit { job, request, redundancy: rule, plan, sources, expects })
        .unwrap();
    let file = TableFile::at(Location::Input(path.clone()), FileStats::default());
    let table =
        Table::new(job, Schema::default(), vec![TableFile { holders: OWNERS.into(), ..file }]);
    let mut replicas = Replicas::new("t".into(), rule, &table).unwrap();
    let file = Inode { number: 1, born_at: 1 };
    let landmark = Landmark { folder: "t".into(), path, file, changed_at: 1, oldest_born_at: 1 };
    replicas.landmarks = OWNERS.map(|it| (it, vec![landmark.clone()])).into();
    let (confirmations, summary) = (OWNERS.map(|it| (it, Incarnation(1))).into(), Box::default());
    let leaving = (night > 1).then(|| Leaving { files: vec![0], kept_until: Timestamp(night) });
    catalog
        .apply(JobCommand::Replicate { table, replicas, confirmations, summary, leaving })
        .unwrap();
    catalog.apply(TableCommand::SetApart(JobId(night - 1))).unwrap();
}

#[test]
fn a_statement_for_the_replaced_version_does_not_get_the_files_that_left_it() {
    let mut catalog = three_workers(20);
    (1..=2).for_each(|night| attach(night, &mut catalog));
    let input = |name: &str| {
        catalog.tables().input(name, &[(name.into(), JobId(1))].into()).map(|it| it.job)
    };
    assert_eq!(input("t"), Err(Failure::InputWithdrawn("t".into())));
    assert_eq!(input(&fallback_name("t", JobId(1))), Ok(JobId(1)));
}

#[test]
fn a_drop_that_comes_late_erases_only_what_had_left_the_table_that_it_meant() {
    let mut catalog = three_workers(20);
    (1..=4).for_each(|night| attach(night, &mut catalog));
    assert!(catalog.is_undropped("t", JobId(2)));
    let drop =
        TableCommand::Drop { table: "t".into(), version: JobId(2), token: 7, ends_name: true };
    catalog.apply(drop).unwrap();
    assert_eq!(Vec::from_iter(catalog.tables().all_named().map(|it| it.1.table.job.0)), [4, 3]);
    assert_eq!(Vec::from_iter(catalog.tables().tombstones()), [JobId(1), JobId(2)]);
}

/// An earlier release has logged no `OwnerLeaves`, so a former owner may be the only one that its catalog names.
#[test]
fn a_former_owner_is_doubted_after_the_upgrade_only_if_the_last_one_may_have_retired() {
    let is_believed = |from: u16, retired: Option<u32>| {
        let mut catalog = three_workers(from);
        attach(1, &mut catalog);
        catalog
            .apply(TableCommand::LostInputs {
                version: JobId(1),
                worker: OWNERS[1],
                files: vec![0],
            })
            .unwrap();
        retired.inspect(|&it| catalog.apply(WorkerCommand::Retire(WorkerId(it))).unwrap());
        catalog.apply(QuorumCommand::BeginProtocol(from + 1)).unwrap();
        catalog
            .tables()
            .named("t")
            .unwrap()
            .replicas
            .as_ref()
            .unwrap()
            .landmarks
            .contains_key(&OWNERS[1])
    };
    assert!(!is_believed(19, Some(0)));
    assert!(is_believed(19, Some(2)));
    assert!(is_believed(19, None));
    assert!(is_believed(20, Some(0)));
}
