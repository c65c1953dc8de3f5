//! Has the requests that read a Delta or Iceberg table's metadata take turns.
//!
//! The limits on metadata hold for one table, and a worker may be asked for dozens at once. A request
//! that lasts, or whose store has fallen silent, stops counting, so that it holds up no other table for long. The
//! [`MetadataBudget`] still counts what it holds. The neighbours of a silent table will most likely hang too, so the next
//! turn goes to the table that is farthest from it.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lazyjoin_model::Url;
use tokio::time::{Instant, sleep};

use crate::Result;
use crate::metadata_budget::MetadataBudget;
use crate::steps::StepCounter;

/// A worker that sets this much aside for long rows and lists has room for a second table.
const RESERVE_FOR_TWO: usize = 16 << 20;
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// Another request for the same table would most likely hang too, and take a turn to find that out.
const OWN_TABLES_SILENCE_MAX: Duration = Duration::from_secs(10);
const TURN_MAX: Duration = Duration::from_secs(10);
/// The small requests may together hold this part of what one listing may.
const SMALL_DIVISOR: usize = 3;
pub(crate) const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// A longer time between two looks shows that this process stood still, and not that a store did.
const LOOK_GAP_MAX: Duration = Duration::from_millis(200);

/// The requests that have a turn or wait for one, in the order of asking.
pub(crate) struct Turns {
    count: usize,
    askers: Mutex<Vec<Asker>>,
    budget: MetadataBudget,
}

struct Asker {
    number: u64,
    table: Url,
    steps: StepCounter,
    /// It is set once the asker has its turn.
    seen: Option<Seen>,
}

/// A count of steps, when it was last looked at, and for how long it has been seen to stay the same.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seen {
    steps: u64,
    at: Instant,
    pub silence: Duration,
    /// For how long it has been watched.
    age: Duration,
}

impl Seen {
    pub fn afresh(steps: &StepCounter) -> Seen {
        let (silence, age) = Default::default();
        Seen { steps: steps.count(), at: Instant::now(), silence, age }
    }

    /// Returns whether the count has moved.
    pub fn look(&mut self, steps: &StepCounter) -> bool {
        let now = Seen::afresh(steps);
        let (gap, has_moved) = ((now.at - self.at).min(LOOK_GAP_MAX), now.steps != self.steps);
        let silence = if has_moved { Duration::ZERO } else { self.silence + gap };
        *self = Seen { silence, age: self.age + gap, ..now };
        has_moved
    }
}

struct Turn<'a>(&'a Turns, u64);

impl Default for Turns {
    fn default() -> Turns {
        let count = 1 + usize::from(lazyjoin_rows::oversized_reserve() >= RESERVE_FOR_TWO);
        Turns::new(count, lazyjoin_rows::list_bytes_max() / SMALL_DIVISOR)
    }
}

impl Turns {
    fn new(count: usize, small_bytes_max: usize) -> Turns {
        Turns {
            count,
            askers: Mutex::default(),
            budget: MetadataBudget::new(count, small_bytes_max),
        }
    }

    /// One more turn with a line of its own, within the same budget.
    pub fn beside(&self) -> Turns {
        Turns { count: 1, askers: Mutex::default(), budget: self.budget.clone() }
    }

    /// Runs `work` in its turn, as [`MetadataBudget::run`] does.
    pub async fn run<T>(&self, table: &Url, work: impl Future<Output = Result<T>>) -> Result<T> {
        let work = Box::pin(work);
        let in_turn = async {
            let _turn = self.take_one_of(self.count, table).await;
            work.await
        };
        self.budget.run(table, in_turn).await
    }

    /// To wait behind a request that gets further counts as a step.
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
        self.askers.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Gives out the turns that are free, and returns whether the asker of this number has one.
fn admit(askers: &mut [Asker], turns: usize, number: u64) -> bool {
    let mut has_moved = false;
    for Asker { steps, seen, .. } in &mut *askers {
        has_moved |= seen.as_mut().is_some_and(|it| it.look(steps));
    }
    let is_heard = |it: &Asker, within| it.seen.is_some_and(|it| it.silence < within);
    let counts =
        |it: &&Asker| is_heard(it, SILENCE_MAX) && it.seen.is_some_and(|it| it.age < TURN_MAX);
    for _ in askers.iter().filter(counts).count()..turns {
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
        askers[at].seen = Some(Seen::afresh(&askers[at].steps));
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
    use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

    use futures::FutureExt;
    use futures::future::{join, join_all, join3, pending, select, select_all};
    use lazyjoin_model::{FileLists, Intent, JobId, Layout, Output, OutputFormat, WriteMode};
    use lazyjoin_protocol::Fault;
    use lazyjoin_protocol::objects::{ForgottenWrite, Publication, TableWrite};
    use tokio::time::timeout;

    use super::*;
    use crate::steps::{hold, step};
    use crate::{Buckets, counting_steps};

    fn table(name: &str) -> Url {
        Url::parse(&format!("s3://lake/{name}")).unwrap()
    }

    const SMALL_BYTES_MAX: usize = 100;
    const LARGE: usize = SMALL_BYTES_MAX + 1;

    /// One turn, and what its requests hold.
    struct Worker {
        turns: Turns,
        held: AtomicUsize,
        peak: AtomicUsize,
    }

    struct Held<'a>(&'a AtomicUsize, usize);

    impl Drop for Held<'_> {
        fn drop(&mut self) {
            self.0.fetch_sub(self.1, Relaxed);
        }
    }

    impl Worker {
        fn new() -> Worker {
            Worker { turns: Turns::new(1, SMALL_BYTES_MAX), held: 0.into(), peak: 0.into() }
        }

        /// Reads a table of so many `bytes`, whose store then takes `delay` for each of its `answers`, and
        /// repeats that as the leader would. Returns when the last attempt got its bytes, and when it ended.
        async fn read(
            &self,
            steps: &Arc<AtomicU64>,
            name: &str,
            bytes: usize,
            (answers, delay): (u32, Duration),
        ) -> (Instant, Instant) {
            let attempt = async || {
                hold(bytes).map_err(|why| Fault::Unreadable(why.into()))?;
                let (began_at, _held) = (Instant::now(), Held(&self.held, bytes));
                self.peak.fetch_max(self.held.fetch_add(bytes, Relaxed) + bytes, Relaxed);
                for _ in 0..answers {
                    sleep(delay).await;
                    step();
                }
                Ok((began_at, Instant::now()))
            };
            loop {
                match counting_steps(steps, self.turns.run(&table(name), attempt())).await {
                    Ok(times) => return times,
                    Err(fault) => assert_eq!(fault, Fault::NoRoom),
                }
                sleep(Duration::from_millis(500)).await;
            }
        }
    }

    const SECOND: Duration = Duration::from_secs(1);
    const AT_ONCE: (u32, Duration) = (0, SECOND);
    const NEVER: (u32, Duration) = (1, Duration::from_secs(1 << 24));

    #[tokio::test(start_paused = true)]
    async fn a_table_waits_with_steps_for_as_long_as_another_is_being_read() {
        for (bytes, seconds) in [(1, 9), (LARGE, 60)] {
            let (worker, [first, second]) = (Worker::new(), <[Arc<AtomicU64>; 2]>::default());
            let reading = worker.read(&first, "a", bytes, (seconds, SECOND));
            let waiting = worker.read(&second, "b", bytes, AT_ONCE);
            let ((_, ended_at), (began_at, _)) = join(reading, waiting).await;
            assert!(began_at >= ended_at && 6 * second.load(Relaxed) > 5 * u64::from(seconds));
            assert!(worker.turns.askers().is_empty());
        }
    }

    /// Each table keeps its parsed metadata while it waits for its store.
    #[tokio::test(start_paused = true)]
    async fn tables_whose_store_answers_late_are_not_all_held_at_once() {
        for (bytes, peak_max) in [(LARGE, LARGE), (40, SMALL_BYTES_MAX + 40)] {
            let worker = Worker::new();
            let read = async |number: u32| {
                worker
                    .read(&Arc::default(), &number.to_string(), bytes, (2, 10 * SILENCE_MAX))
                    .await
            };
            timeout(1000 * SECOND, join_all((0..8).map(read))).await.unwrap();
            assert!(worker.peak.load(Relaxed) <= peak_max, "held at once");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_table_in_a_slow_store_does_not_hold_up_another_for_its_whole_listing() {
        for (slow_bytes, sound_bytes) in [(1, 1), (1, LARGE), (LARGE, 1)] {
            assert!(wait_beside_a_slow_table(slow_bytes, sound_bytes).await < 2 * TURN_MAX);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nor_does_a_large_one_hold_up_another_large_one() {
        let waited = wait_beside_a_slow_table(LARGE, LARGE).await;
        lazyjoin_asserts::known_issue("Slow stores", "it waited", || {
            assert!(waited < 100 * SILENCE_MAX, "it waited")
        });
    }

    async fn wait_beside_a_slow_table(slow_bytes: usize, sound_bytes: usize) -> Duration {
        let (worker, [first, second]) = (Worker::new(), <[Arc<AtomicU64>; 2]>::default());
        let slow = worker.read(&first, "slow", slow_bytes, (600, SILENCE_MAX / 2));
        let sound = worker.read(&second, "sound", sound_bytes, AT_ONCE);
        let ((slow_began_at, _), (began_at, _)) = join(slow, sound).await;
        began_at - slow_began_at
    }

    #[tokio::test(start_paused = true)]
    async fn large_tables_that_hang_give_way_to_a_sound_one_however_long_they_have_hung() {
        let worker = Worker::new();
        let hang = async |number: u32| {
            worker.read(&Arc::default(), &format!("dead/{number}"), LARGE, NEVER).await
        };
        let sound = async {
            sleep(200 * SECOND).await;
            for (bytes, wait_max) in [(1, 2 * SILENCE_MAX), (LARGE, 20 * SECOND)].repeat(10) {
                let steps = Arc::default();
                timeout(wait_max, worker.read(&steps, "sound", bytes, AT_ONCE)).await.unwrap();
                sleep(30 * SECOND).await;
            }
        };
        let hung = Box::pin(join_all((0..4).map(hang)));
        select(hung, Box::pin(sound)).await;
        assert!(worker.peak.load(Relaxed) <= LARGE + 1);
    }

    #[tokio::test(start_paused = true)]
    async fn they_also_do_if_every_request_is_made_anew_each_few_seconds() {
        let worker = Worker::new();
        for _ in 0..12 {
            let read =
                async |(name, answers)| worker.read(&Arc::default(), name, LARGE, answers).await;
            let tables = [("a", NEVER), ("b", NEVER), ("c", NEVER), ("sound", AT_ONCE)];
            if timeout(3 * SECOND, select_all(tables.map(read).map(Box::pin))).await.is_ok() {
                return;
            }
        }
        panic!("the sound table is never read");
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
        let _turns = join_all(others.iter().map(|it| buckets.turns.take_one_of(2, it))).await;
        let (table, intent) = (Url::parse("file:///nowhere").unwrap(), Intent::default());
        for (format, waiting) in
            [(OutputFormat::Delta, 3), (OutputFormat::Iceberg, 3), (OutputFormat::Files(None), 0)]
        {
            let write = Arc::new(TableWrite {
                statement_order: Vec::new(),
                other_inputs: Vec::new(),
                input_files: Vec::new(),
                input_names: Vec::new(),
                input_columns: Vec::new(),
                binding: None,
                listed_inputs: Vec::new(),
                job: JobId(1),
                job_name: "j".into(),
                is_name_generated: false,
                task: None,
                arguments: 0,
                cluster: None,
                inputs: Default::default(),
                result: Default::default(),
                table: table.clone(),
                format,
                mode: WriteMode::Create,
                partition_by: Vec::new(),
                is_sole_writer: false,
                is_dry_run: false,
                removed: None,
                refreshes: None,
            });
            let (schema, partition_by, base, warnings) = Default::default();
            let layout = Layout {
                schema,
                partition_by,
                stores_partition_columns: false,
                spreads_files: false,
                rules: Box::default(),
            };
            let output = Output::new(table.clone(), layout, base, warnings).into();
            let lists = FileLists { run: 0, count: 0 };
            let it = Publication {
                write,
                output,
                lists,
                matches: Default::default(),
                changed_rows: None,
                successor: None,
            };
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

    fn forgotten_write(table: &std::path::Path, format: OutputFormat) -> ForgottenWrite {
        let table = Url::local(table).unwrap();
        ForgottenWrite {
            job: JobId(1),
            job_name: "j".into(),
            folder: table.clone(),
            table,
            format,
            reported_version: None,
            stand_in: None,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn so_do_the_searches_for_a_lost_commit_and_for_its_files() {
        let root = tempfile::tempdir().unwrap();
        let (buckets, others) = (Buckets::new(&[root.path().into()]), ["a", "b"].map(table));
        let _turns = join_all(others.iter().map(|it| buckets.turns.take_one_of(2, it))).await;
        let _looks = join_all(others.iter().map(|it| buckets.looks.take_one_of(2, it))).await;
        for format in [OutputFormat::Delta, OutputFormat::Iceberg] {
            let write = forgotten_write(root.path(), format);
            let searches = [
                (&buckets.looks, buckets.find_commit(&write).map(drop).boxed()),
                (&buckets.turns, buckets.delete_unnamed(&write).map(drop).boxed()),
            ];
            for (turns, mut search) in searches {
                while turns.askers().len() == others.len() {
                    assert!(futures::poll!(&mut search).is_pending(), "it took no turn");
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    #[tokio::test]
    async fn a_look_for_a_commit_does_not_wait_behind_other_requests() {
        let root = tempfile::tempdir().unwrap();
        let (buckets, others) = (Buckets::new(&[root.path().into()]), ["a", "b"].map(table));
        let _turns = join_all(others.iter().map(|it| buckets.turns.take_one_of(2, it))).await;
        let write = forgotten_write(root.path(), OutputFormat::Iceberg);
        let mut look = Box::pin(buckets.find_commit(&write));
        while futures::poll!(&mut look).is_pending() {
            assert_eq!(buckets.turns.askers().len(), others.len());
            tokio::task::yield_now().await;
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
