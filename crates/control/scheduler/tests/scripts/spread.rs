//! Which hot keys a query's plan divides among partitions.

use lazyjoin_model::*;
use lazyjoin_scheduler::{Draft, Sampled};

use crate::script::{Script, table};

#[test]
fn a_key_gets_ways_by_its_part_of_the_samples_if_the_big_side_may_be_spread() {
    let (fleet, big, small) = (Script::new(Partitioning::plain(0, 8)).fleet, table(200), table(16));
    let [hot, usual] = [1, 2].map(Fingerprint::of);
    let samples = vec![KeySample {
        rows: 1 << 20,
        repeated: vec![(hot, 1 << 18), (usual, 20)],
        ..KeySample::default()
    }];
    let sampled = Sampled { samples, census: Vec::new() };
    for left in [true, false] {
        let tables = Sides { left: &big, right: &small };
        let mut draft = Draft::new(tables, JoinType::Full, Policy::Lazy, &fleet, Racks::default());
        draft.allow_spreading(Sides { left, right: !left });
        assert_eq!(draft.samples_wanted().is_empty(), !left);
        let Partitioning { partitions, spread, .. } =
            draft.plan(Schema::default(), 0, &sampled).partitioning;
        let ways = [(hot, partitions.div_ceil(2))].into();
        assert_eq!(spread, left.then_some(SpreadKeys { side: Side::Left, ways }));
    }
}
