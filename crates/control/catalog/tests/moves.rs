//! Snapshots keep the moves of witnesses, and those from before there were any can still be read.

use lazyjoin_catalog::{Catalog, Command};
use lazyjoin_model::*;

#[test]
fn a_snapshot_has_its_moves_unless_it_ends_before_them() {
    let enrol = |place| {
        let (address, site) = (Address("m:1".into()), Site { machine: "m".into(), rack: None });
        Command::Enrol(WorkerRecord {
            address,
            site,
            incarnation: Incarnation::at(Place(place), 1),
        })
    };
    let mut catalog = Catalog::default();
    catalog.apply(enrol(1)).unwrap();
    catalog.apply(Command::SetWitnesses(WitnessSets::of([WorkerId(0)]))).unwrap();
    let bytes = postcard::to_stdvec(&catalog).unwrap();
    let earlier: Catalog = postcard::from_bytes(bytes.strip_suffix(&[0]).unwrap()).unwrap();
    assert_eq!(postcard::to_stdvec(&earlier).unwrap(), bytes);

    catalog.apply(enrol(2)).unwrap();
    let read: Catalog = postcard::from_bytes(&postcard::to_stdvec(&catalog).unwrap()).unwrap();
    assert!(read.moves().contains(&WorkerId(0)));
}
