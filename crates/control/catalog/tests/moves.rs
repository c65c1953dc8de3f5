//! Snapshots keep the moves of witnesses.

use lazyjoin_catalog::{Catalog, Command, QuorumCommand, WorkerCommand};
use lazyjoin_model::*;

#[test]
fn a_snapshot_has_its_moves() {
    let enrol = |place| {
        let (address, site) =
            (Address("m:1".into()), Site { machine: "m".into(), rack: None, ..Site::default() });
        Command::Worker(WorkerCommand::Enrol(WorkerRecord {
            address,
            site,
            incarnation: Incarnation::at(Place(place), 1),
        }))
    };
    let mut catalog = Catalog::default();
    catalog.apply(enrol(1)).unwrap();
    catalog.apply(QuorumCommand::SetWitnesses(WitnessSets::of([WorkerId(0)]))).unwrap();
    catalog.apply(enrol(2)).unwrap();
    let read: Catalog = lazyjoin_stored::decode(&lazyjoin_stored::encode(&catalog)).unwrap();
    assert!(read.moves().contains(&WorkerId(0)));
}
