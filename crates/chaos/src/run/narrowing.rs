//! Predicates and selections for the joins of the nightly tables.

use lazyjoin_testbed::Query;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

/// For the scans and for the parcels. A command line is split at spaces, so none has one.
const PREDICATES: [[&str; 3]; 2] = [
    ["scan_id%4<>1", "(measured_kg>2)OR(status<'H')", "hour(scanned_at)<6"],
    ["service<>'GROUND'", "NOT(declared_value>50)", "sender%16=0"],
];
const COLUMNS: [[&str; 2]; 2] = [["note", "scan_id"], ["address", "declared_value"]];

/// `tables` says which of the two is on the left, and which on the right.
pub fn narrow(query: &mut Query, tables: [usize; 2], how: &str, random: &mut StdRng) {
    query.predicates = tables.map(|table| {
        let predicate = PREDICATES[table].choose(random).expect("some").to_string();
        random.random_bool(0.7).then_some(predicate)
    });
    if random.random() {
        let shown = &tables[..if matches!(how, "semi" | "anti") { 1 } else { 2 }];
        let columns = shown.iter().rev().flat_map(|&table| COLUMNS[table]);
        let key = random.random_bool(0.5).then_some("parcel_id");
        query.select = columns.chain(key).map(String::from).collect();
    }
}
