//! Has the requests that read a Delta or Iceberg table's metadata take turns.
//!
//! The limits on metadata hold for one table, and a worker may be asked for dozens at once. A request
//! whose store has fallen silent stops counting, so that it holds up no other table for long. Its neighbours
//! will most likely hang too, so the next turn goes to the table that is farthest from it.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lazyjoin_model::Url;
use tokio::time::{Instant, sleep};

use crate::steps::StepCounter;

/// A worker that sets this much aside for long rows and lists has room for a second table.
const RESERVE_FOR_TWO: usize = 16 << 20;
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// Another request for the same table would most likely hang too, and take a turn to find that out.
const OWN_TABLES_SILENCE_MAX: Duration = Duration::from_secs(10);
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// A longer time between two looks shows that this process stood still, and not that a store did.
const LOOK_GAP_MAX: Duration = Duration::from_millis(200);

/// The requests that have a turn or wait for one, in the order of asking.
#[derive(Default)]
pub(crate) struct Turns(Mutex<Vec<Asker>>);

struct Asker {
    number: u64,
    table: Url,
    steps: StepCounter,
    /// It is set once the asker has its turn.
    seen: Option<Seen>,
}

/// A count of steps, when it was last looked at, and for how long it has been seen to stay the same.
#[derive(Clone, Copy)]
struct Seen {
    steps: u64,
    at: Instant,
    silence: Duration,
}

pub(crate) struct Turn<'a>(&'a Turns, u64);

impl Turns {
    /// To wait behind a request that gets further counts as a step.
    pub async fn take(&self, table: &Url) -> Turn<'_> {
        let turns = 1 + usize::from(lazyjoin_rows::oversized_reserve() >= RESERVE_FOR_TWO);
        self.take_one_of(turns, table).await
    }

    async fn take_one_of(&self, turns: usize, table: &Url) -> Turn<'_> {
        let turn = {
            let mut askers = self.askers();
            let number = askers.last().map_or(0, |it| it.number + 1);
            let (table, steps) = (table.clone(), StepCounter::current());
            askers.push(Asker { number, table, steps, seen: None });
            Turn(self, number)
        };
        while !admit(&mut self.askers(), turns, turn.1) {
            sleep(LOOK_INTERVAL).await;
        }
        turn
    }

    fn askers(&self) -> MutexGuard<'_, Vec<Asker>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Gives out the turns that are free, and returns whether the asker of this number has one.
fn admit(askers: &mut [Asker], turns: usize, number: u64) -> bool {
    let (now, mut has_moved) = (Instant::now(), false);
    let afresh =
        |steps: &StepCounter| Seen { steps: steps.count(), at: now, silence: Duration::ZERO };
    for Asker { steps, seen, .. } in &mut *askers {
        match seen {
            Some(seen) if seen.steps != steps.count() => (*seen, has_moved) = (afresh(steps), true),
            Some(Seen { at, silence, .. }) => {
                (*at, *silence) = (now, *silence + (now - *at).min(LOOK_GAP_MAX));
            }
            None => {}
        }
    }
    let is_heard = |it: &Asker, within| it.seen.is_some_and(|it| it.silence < within);
    for _ in askers.iter().filter(|it| is_heard(it, SILENCE_MAX)).count()..turns {
        let holders = Vec::from_iter(askers.iter().filter(|it| it.seen.is_some()));
        let is_held_back = |table: &Url| {
            holders.iter().any(|it| it.table == *table && is_heard(it, OWN_TABLES_SILENCE_MAX))
        };
        let nearness_to_silence = |table: &Url| {
            let silent = holders.iter().filter(|it| !is_heard(it, SILENCE_MAX));
            silent.map(|it| shared_names(&it.table, table)).max()
        };
        let next = (0..askers.len())
            .filter(|&at| askers[at].seen.is_none() && !is_held_back(&askers[at].table))
            .min_by_key(|&at| nearness_to_silence(&askers[at].table));
        let Some(at) = next else { break };
        askers[at].seen = Some(afresh(&askers[at].steps));
        let has_moved_up = |it: &&Asker| it.seen.is_none() && it.table != askers[at].table;
        askers.iter().filter(has_moved_up).for_each(|it| it.steps.step());
    }
    askers.iter().filter(|it| has_moved && it.seen.is_none()).for_each(|it| it.steps.step());
    askers.iter().any(|it| it.number == number && it.seen.is_some())
}

/// How many of the names in their paths two URLs begin with alike.
fn shared_names(one: &Url, other: &Url) -> usize {
    let pairs = one.as_str().split('/').zip(other.as_str().split('/'));
    pairs.take_while(|(one, other)| one == other).count()
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.askers().retain(|it| it.number != self.1);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use futures::future::{join, join_all, join3, pending, select};
    use lazyjoin_model::{FileLists, Intent, JobId, Layout, Output, OutputFormat, WriteMode};
    use lazyjoin_protocol::objects::{Publication, TableWrite};
    use lazyjoin_testbed::known_issue;

    use super::*;
    use crate::{Buckets, counting_steps};

    fn table(name: &str) -> Url {
        Url::parse(&format!("s3://lake/{name}")).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_table_waits_with_steps_for_as_long_as_another_is_being_read() {
        let (turns, [first, second]) = (Turns::default(), <[Arc<AtomicU64>; 2]>::default());
        let reading = counting_steps(&first, async {
            let _turn = turns.take_one_of(1, &table("a")).await;
            for _ in 0..60 {
                sleep(Duration::from_secs(1)).await;
                crate::steps::step();
            }
            Instant::now()
        });
        let waiting = counting_steps(&second, async {
            let _turn = turns.take_one_of(1, &table("b")).await;
            Instant::now()
        });
        let (ended_at, began_at) = join(reading, waiting).await;
        assert!(began_at >= ended_at && second.load(Relaxed) > 50);
        assert!(turns.askers().is_empty());
    }

    /// Each table would keep its parsed metadata while it waits for its store.
    #[tokio::test(start_paused = true)]
    async fn tables_whose_store_answers_late_are_not_all_held_at_once() {
        let (turns, held) = (Turns::default(), AtomicU64::new(0));
        let read = async |number: u32| {
            let _turn = turns.take_one_of(1, &table(&number.to_string())).await;
            let others = held.fetch_add(1, Relaxed);
            sleep(10 * SILENCE_MAX).await;
            held.fetch_sub(1, Relaxed);
            others
        };
        let others = join_all((0..8).map(read)).await;
        known_issue("Slow stores", "held at once", || assert_eq!(others, [0; 8], "held at once"));
    }

    #[tokio::test(start_paused = true)]
    async fn a_table_in_a_slow_store_does_not_hold_up_another_for_its_whole_listing() {
        let (turns, steps, began_at) = (Turns::default(), Arc::default(), Instant::now());
        let slow = counting_steps(&steps, async {
            let _turn = turns.take_one_of(1, &table("slow")).await;
            for _ in 0..600 {
                sleep(SILENCE_MAX / 2).await;
                crate::steps::step();
            }
        });
        let sound = async {
            let _turn = turns.take_one_of(1, &table("sound")).await;
            began_at.elapsed()
        };
        let ((), waited) = join(slow, sound).await;
        known_issue("Slow stores", "it waited", || {
            assert!(waited < 100 * SILENCE_MAX, "it waited")
        });
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_worker_is_not_taken_for_the_silence_of_a_store() {
        let (turns, [first, second]) = (Turns::default(), ["a", "b"].map(table));
        let _turn = turns.take_one_of(1, &first).await;
        let mut waiting = Box::pin(turns.take_one_of(1, &second));
        for _ in 0..3 {
            assert!(futures::poll!(&mut waiting).is_pending());
            tokio::time::advance(Duration::from_secs(60)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn every_step_of_a_write_takes_a_turn_unless_it_writes_plain_files() {
        let (buckets, others) = (Buckets::new(&[]), ["a", "b"].map(table));
        let _turns = join_all(others.iter().map(|it| buckets.turns.take(it))).await;
        let (table, intent) = (Url::parse("file:///nowhere").unwrap(), Intent::default());
        for (format, waiting) in
            [(OutputFormat::Delta, 3), (OutputFormat::Iceberg, 3), (OutputFormat::Files(None), 0)]
        {
            let write = Arc::new(TableWrite {
                job: JobId(1),
                job_name: "j".into(),
                is_name_generated: false,
                arguments: 0,
                inputs: Default::default(),
                result: Default::default(),
                table: table.clone(),
                format,
                mode: WriteMode::Create,
                partition_by: Vec::new(),
                is_dry_run: false,
            });
            let (schema, partition_by, base, warnings) = Default::default();
            let layout = Layout { schema, partition_by, stores_partition_columns: false };
            let output = Output { folder: table.clone(), layout, base, warnings }.into();
            let it = Publication { write, output, lists: FileLists { run: 0, count: 0 } };
            let steps = join3(
                buckets.prepare(&it.write),
                buckets.inspect(&it),
                buckets.publish(&it, &intent),
            );
            let mut steps = Box::pin(steps);
            drop(futures::poll!(&mut steps));
            assert_eq!(buckets.turns.askers().len(), others.len() + waiting);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn any_number_of_requests_for_a_table_that_hangs_hold_up_another_only_once() {
        assert_held_up_once(|_| "dead".into()).await;
    }

    #[tokio::test(start_paused = true)]
    async fn so_do_any_number_of_tables_in_a_folder_that_hangs() {
        assert_held_up_once(|number| format!("dead/{number}")).await;
    }

    async fn assert_held_up_once(name: fn(u32) -> String) {
        let (turns, began_at) = (Turns::default(), Instant::now());
        let hang = async |number| {
            let _turn = turns.take_one_of(1, &table(&name(number))).await;
            pending::<()>().await
        };
        let sound = Box::pin(async { drop(turns.take_one_of(1, &table("sound")).await) });
        let hung = Box::pin(tokio::task::unconstrained(join_all((0..20).map(hang))));
        select(hung, sound).await;
        assert!((SILENCE_MAX..2 * SILENCE_MAX).contains(&began_at.elapsed()));
    }
}
