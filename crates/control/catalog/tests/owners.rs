//! An earlier release has logged no `OwnerLeaves`, so a former owner may be the only one that its catalog names.

use std::time::Duration;

use lazyjoin_catalog::{Catalog, JobCommand, QuorumCommand, Replicas, TableCommand, WorkerCommand};
use lazyjoin_model::{
    Address, FileStats, Incarnation, Inode, JobId, JobRequest, Landmark, Location, Redundancy,
    Schema, Site, Table, TableFile, Work, WorkerId, WorkerRecord,
};

/// The first two workers had the table's file, and the second has lost it. Returns whether that one's disk can
/// still show a deletion.
fn is_believed_after_upgrade(from: u16, retired: Option<u32>) -> bool {
    let (mut catalog, job, rule) = (Catalog::default(), JobId(1), Redundancy::TwoWorkers);
    catalog.apply(QuorumCommand::BeginProtocol(from)).unwrap();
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
    let request =
        JobRequest::new("night".into(), "t".into(), Duration::ZERO, Work::attach("t")).into();
    let (sources, plan, expects) = Default::default();
    catalog
        .apply(JobCommand::Submit { job, request, redundancy: rule, plan, sources, expects })
        .unwrap();
    let (owners, file) =
        ([0, 1].map(WorkerId), TableFile::at(Location::Input("t/a".into()), FileStats::default()));
    let table =
        Table::new(job, Schema::default(), vec![TableFile { holders: owners.into(), ..file }]);
    let mut replicas = Replicas::new("t".into(), rule, &table).unwrap();
    let file = Inode { number: 1, born_at: 1 };
    let landmark =
        Landmark { folder: "t".into(), path: "t/a".into(), file, changed_at: 1, oldest_born_at: 1 };
    replicas.landmarks = owners.map(|it| (it, vec![landmark.clone()])).into();
    let (confirmations, summary) = (owners.map(|it| (it, Incarnation(1))).into(), Box::default());
    catalog
        .apply(JobCommand::Replicate { table, replicas, confirmations, summary, leaving: None })
        .unwrap();
    catalog
        .apply(TableCommand::LostInputs { version: job, worker: owners[1], files: vec![0] })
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
        .contains_key(&owners[1])
}

#[test]
fn a_former_owner_is_doubted_after_the_upgrade_only_if_the_last_one_may_have_retired() {
    assert!(!is_believed_after_upgrade(19, Some(0)));
    assert!(is_believed_after_upgrade(19, Some(2)));
    assert!(is_believed_after_upgrade(19, None));
    assert!(is_believed_after_upgrade(20, Some(0)));
}
