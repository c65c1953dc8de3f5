//! One member's part in a [`Census`].
//!
//! It samples a split, and posts the keys by ranges of their hash. It then fetches its own range from every
//! member, and tells the leader only which keys of that range are popular.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lazyjoin_model::{Fingerprint, KeySample};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Census, Sample};
use tokio::time::{Instant, timeout_at};

use crate::compute::read_for_planner;
use crate::node::Node;
use crate::pool::Lane;
use crate::postings;
use crate::waits::InputWatch;

/// With fewer keys that so many samples have, their number is mostly chance.
const KEYS_TO_JUDGE_MIN: u32 = 16;

pub async fn take_part(
    node: &Arc<Node>,
    wanted: Sample,
    census: Census,
    is_suspect: bool,
    watch: &InputWatch,
) -> Result<KeySample, Fault> {
    let (began, seed, keys_max) = (Instant::now(), wanted.seed, wanted.keys_max as usize);
    let (members, limits) = (census.members.len(), (census.rows_max as usize, 0));
    let number = move |range: usize| seed.wrapping_add(range as u64);
    let ranges = read_for_planner(node, wanted, is_suspect, watch, move |join, split, context| {
        let sample = lazyjoin_rows::sample(join, seed, split, limits, Some(u32::MAX), context)?;
        let encode = |it| postcard::to_extend(&it, Vec::new()).expect("they are numbers");
        Ok(Vec::from_iter(by_range(sample, members).map(encode)))
    });
    let ranges = ranges.await?;
    // About as much comes in as goes out.
    let memory =
        node.runs.open_joins.charge(2 * ranges.iter().map(|it| it.len() as u64).sum::<u64>());
    let post = |(range, bytes): (usize, Vec<u8>)| node.postings.post(number(range), bytes.into());
    let posted = (Vec::from_iter(ranges.into_iter().enumerate().map(post)), memory);
    let own = census.position as usize;
    let mut fetched = vec![node.postings.get(number(own))];
    // Other members may need these after this one has answered.
    let mut until = began + census.time;
    tokio::spawn(async move {
        tokio::time::sleep_until(until).await;
        drop(posted);
    });

    let others = census.members.iter().enumerate().filter(|&(at, _)| at != own);
    let fetch = |(_, &member)| postings::fetch(node, member, number(own), Some);
    let mut fetching = FuturesUnordered::from_iter(others.map(fetch));
    loop {
        if let Some(grace) = Census::grace(fetched.len(), members, began.elapsed()) {
            until = until.min(Instant::now() + grace.max(Duration::from_millis(20)));
        }
        let Ok(Some(bytes)) = timeout_at(until, fetching.next()).await else { break };
        fetched.push(bytes);
    }
    drop(fetching);
    let counted = node.compute.run_in(Lane::Urgent(0), move |_| {
        let samples = fetched.iter().filter_map(|bytes| postcard::from_bytes(bytes).ok());
        popular(samples, census.part_min, keys_max)
    });
    Ok(counted.await)
}

/// Each range lists all of its keys, even those that came once, and has the `rows` of the whole sample.
fn by_range(sample: KeySample, ranges: usize) -> impl Iterator<Item = KeySample> {
    let KeySample { rows, narrow: mut keys, .. } = sample;
    keys.sort_unstable();
    (0..ranges).map(move |range| {
        let start = |range| keys.partition_point(|&it| Census::range_of(it, ranges) < range);
        let runs = keys[start(range)..start(range + 1)].chunk_by(PartialEq::eq);
        let repeated = runs.map(|run| (Fingerprint::of(run[0].into()), run.len() as u32)).collect();
        KeySample { rows, repeated, ..KeySample::default() }
    })
}

/// The keys that probably have `part_min` of the table's rows, with the rows to expect in samples like these.
///
/// Among many rare keys some are lucky, so a count overstates. Good and Turing's estimate corrects it by how
/// many keys one more sample has. It goes by samples and not by rows, since a key's rows may lie together.
fn popular(samples: impl Iterator<Item = KeySample>, part_min: f64, keys_max: usize) -> KeySample {
    let (mut rows, mut count, mut seen) = (0, 0, Vec::new());
    for sample in samples {
        (rows, count) = (rows + sample.rows, count + 1);
        seen.extend(sample.repeated);
    }
    seen.sort_unstable_by_key(|&(key, _)| u32::from_le_bytes(key.0));
    let keys = || seen.chunk_by(|a, b| a.0 == b.0).filter(|it| (2..=count).contains(&it.len()));
    let mut keys_in = vec![0_u32; count + 2];
    keys().for_each(|key| keys_in[key.len()] += 1);
    let correction = |samples: usize| {
        let [keys, next] = [samples, samples + 1].map(|it| f64::from(keys_in[it]));
        if keys_in[samples] < KEYS_TO_JUDGE_MIN || samples == count {
            return 1.0 - 1.0 / samples as f64;
        }
        let expected = (samples + 1) as f64 * next / keys * count as f64 / (count - samples) as f64;
        (expected / samples as f64).min(1.0)
    };
    let estimates = keys().map(|key| {
        let sampled: f64 = key.iter().map(|&(_, rows)| f64::from(rows)).sum();
        (key[0].0, sampled * correction(key.len()))
    });
    let popular = estimates.filter(|&(_, expected)| expected >= part_min * rows as f64);
    let mut repeated = Vec::from_iter(popular.map(|(key, rows)| (key, rows.round() as u32)));
    repeated.sort_by_key(|&(_, rows)| std::cmp::Reverse(rows));
    repeated.truncate(keys_max);
    KeySample { rows, repeated, ..KeySample::default() }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const MEMBERS: usize = 32;
    const ROWS: usize = 10_000;
    const RANGES: usize = 4;
    /// Odd, so no two ranks have one key.
    const SCATTER: u32 = 0x9e37_79b9;

    /// What a census finds if `rank` draws the key of each `burst` of rows.
    fn census(part_min: f64, burst: usize, rank: impl Fn(f64) -> u32) -> Vec<(Fingerprint, u32)> {
        let (mut random, mut ranges) = (StdRng::seed_from_u64(1), vec![Vec::new(); RANGES]);
        for _ in 0..MEMBERS {
            let keys = (0..ROWS / burst).map(|_| rank(random.random()).wrapping_mul(SCATTER));
            let narrow = keys.flat_map(|key| vec![key; burst]).collect();
            let sample = KeySample { rows: ROWS as u64, narrow, ..KeySample::default() };
            ranges.iter_mut().zip(by_range(sample, RANGES)).for_each(|(all, it)| all.push(it));
        }
        let count = |it: Vec<_>| popular(it.into_iter(), part_min, usize::MAX).repeated;
        ranges.into_iter().flat_map(count).collect()
    }

    #[test]
    #[expect(clippy::disallowed_methods, reason = "the last digits do not matter")]
    fn it_finds_keys_that_no_one_sample_repeats() {
        // Rank r has a part of 1 / (r ln 10^7), so the first 4,000 pay. A sample has the last one 0.16 times.
        let part_min = 1.0 / (4000.0 * 1e7_f64.ln());
        let found = census(part_min, 1, |it| 1e7_f64.powf(it) as u32);
        let has = |rank: &u32| {
            found.iter().any(|it| it.0 == Fingerprint::of(rank.wrapping_mul(SCATTER).into()))
        };
        assert!((1..2000).filter(has).count() > 1950);
        assert!((3000..5000).contains(&found.len()), "{}", found.len());
        let part = found.iter().map(|it| f64::from(it.1)).sum::<f64>() / (MEMBERS * ROWS) as f64;
        assert!((part - 4000_f64.ln() / 1e7_f64.ln()).abs() < 0.03, "{part}");
    }

    #[test]
    fn lucky_and_clustered_keys_are_not_popular() {
        // Every key has a third of the rows that would pay, and thousands are seen twice or more.
        for burst in [1, 5] {
            let found = census(6e-6, burst, |it| (it * 5e5) as u32);
            assert!(found.len() < 100, "{} in bursts of {burst}", found.len());
        }
    }
}
