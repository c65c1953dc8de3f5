//! The family of seeds whose joins are cut by groups. Each is a seed of another family, with its
//! left table's files put in folders by day, and its results partitioned by that.

use std::ops::Range;

use lazyjoin_model::{PartitionField, Work};

use crate::scenario::Scenario;
use crate::{DEPARTURE_SEEDS, LIMIT_SEEDS, RACK_SEEDS, TABLE_SEEDS};

pub const GROUP_SEEDS: Range<u64> = 300_000_000..400_000_000;

impl Scenario {
    pub fn draw_with_groups(seed: u64) -> Scenario {
        let families =
            [0, DEPARTURE_SEEDS.start, TABLE_SEEDS.start, RACK_SEEDS.start, LIMIT_SEEDS.start];
        let number = seed - GROUP_SEEDS.start;
        let mut scenario = Scenario::draw(families[number as usize % families.len()] + number);
        let days = 2 + number % 7;
        for file in &mut scenario.inputs {
            let day = file.content.stats.checksum.0 / 8 % days;
            file.path = file.path.replace("left/", &format!("left/day={day}/"));
        }
        let has_days = scenario.inputs.iter().any(|it| it.path.starts_with("left/"));
        for request in scenario.clients.iter_mut().flat_map(|client| client.requests_mut()) {
            // A table of the cluster is refused a column that it lacks, and such a join has no groups.
            let is_flat =
                matches!(&request.work, Work::Join(it) if !has_days || it.tables.left == "right");
            if !is_flat || request.destination().is_some() {
                request.write.partition_by = vec![PartitionField::identity("day")];
            }
        }
        scenario
    }
}
