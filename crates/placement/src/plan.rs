//! How finely a join is cut: into splits, partitions and claims.

use lazyjoin_model::{KIB, MIB, Part, Plan, Schema, Sides, Split, Table};

use crate::Fleet;

/// Enough that scanning can be shared out evenly, and few enough that runs are large.
const SPLITS_PER_SCANNER: u64 = 16;
const SPLIT_BYTES_MIN: u64 = MIB;
/// A lost or moved claim wastes little at this many for each worker.
const CLAIMS_PER_WORKER: u64 = 64;
/// A crowd of small workers gets fewer, so that pulls stay worth their overhead.
const CLAIMS_PER_WORKER_MIN: u64 = 8;
const PULL_BYTES_MIN: u64 = 32 * KIB;
const CLAIM_BYTES_MIN: u64 = 256 * KIB;
/// The last claims are smaller by this much, so that all links finish together.
const PARTITIONS_PER_CLAIM_MIN: u64 = 2;
const PARTITIONS_MAX: u64 = 1 << 20;
/// Assumed when no worker is in session to say.
const JOIN_MEMORY_BYTES_DEFAULT: u64 = 16 * MIB;

pub fn plan(tables: Sides<&Table>, result: Schema, seed: u64, fleet: &Fleet) -> Plan {
    let capacities: Vec<_> = fleet.live().filter_map(|worker| fleet.capacity(worker)).collect();
    let scanners = capacities.iter().map(|capacity| u64::from(capacity.scans.max(2))).sum::<u64>();
    let join_memory_bytes = capacities.iter().map(|capacity| capacity.join_memory_bytes).min();

    let bytes = tables.left.bytes() + tables.right.bytes();
    let files = tables.left.files.iter().chain(&tables.right.files);
    let decoded_bytes: u64 = files.map(|file| file.facts.decoded_bytes).sum();
    let to_fit = decoded_bytes / join_memory_bytes.unwrap_or(JOIN_MEMORY_BYTES_DEFAULT).max(1);
    let to_balance = bytes * PARTITIONS_PER_CLAIM_MIN / claim_bytes(bytes, capacities.len());

    // A side is cut by its own size, or a small one could be neither shared out nor gridded.
    let split_bytes = |table: &Table| {
        let own = (table.bytes() * 4).min(bytes);
        (own / (scanners.max(1) * SPLITS_PER_SCANNER)).max(SPLIT_BYTES_MIN)
    };
    Plan {
        inputs: tables.map(|table| table.job),
        result,
        seed,
        partitions: (to_fit + 1).max(to_balance).min(PARTITIONS_MAX) as u32,
        splits: tables.map(|table| splits(table, split_bytes(table))),
    }
}

/// The size of an ordinary claim, in the input's Parquet bytes.
pub(crate) fn claim_bytes(input_bytes: u64, workers: usize) -> u64 {
    let workers = workers.max(1) as u64;
    let share = input_bytes / workers;
    let bytes = (workers * PULL_BYTES_MIN).min(share / CLAIMS_PER_WORKER_MIN);
    bytes.max(share / CLAIMS_PER_WORKER).max(CLAIM_BYTES_MIN)
}

fn splits(table: &Table, split_bytes: u64) -> Vec<Split> {
    let files = table.files.iter().zip(0..).filter(|(file, _)| file.facts.rows > 0);
    files
        .flat_map(|(entry, file)| {
            let wanted = (entry.facts.bytes + split_bytes / 2) / split_bytes;
            let count = wanted.min(entry.facts.parts_max.into()).max(1) as u32;
            (0..count).map(move |index| Split { file, part: Part { index, count } })
        })
        .collect()
}
