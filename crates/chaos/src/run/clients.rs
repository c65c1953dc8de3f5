//! What the clients of one round do. They never judge an answer: that is the checker's work.

use std::path::Path;
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use lazyjoin_testbed::Query;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use strum::VariantArray;

use super::narrowing::narrow;
use super::scale::Scale;
use super::stage::{Stage, Twist};
use super::stock::{LARGE_HOT, Pair};
use crate::check::answers;
use crate::history::{Entry, Make, Request, Source};

const KEY: &str = "parcel_id";
const HOWS: [&str; 6] = ["inner", "left", "right", "full", "semi", "anti"];
pub const PATIENCE_S: u64 = 60;
/// For calls that are expected to fail.
pub const SHORT_PATIENCE_S: u64 = 10;

/// What the round's storm allows.
#[derive(Clone, Copy, PartialEq)]
pub enum Outlook {
    Survivable,
    /// Stored tables may be lost, so only attached ones are joined.
    Wrecking,
    Fatal,
}

/// What a client does. A wrecking storm meets only the first three.
#[derive(Clone, Copy, VariantArray)]
enum Plot {
    JoinAndRead,
    SubmitTwice,
    RaceForATable,
    ReplaceWhileRead,
    Cancel,
    KillTheClient,
    DropWhileRead,
    ChangeAnInput,
}

pub struct Clients<'a> {
    pub stage: &'a Stage<'a>,
    pub outlook: Outlook,
    /// Whether the storm waits for a hot key to be shuffled.
    pub only_hot: bool,
    pub submitted: Mutex<Vec<Make>>,
}

/// One client's prepared actions.
pub type Script<'a> = Box<dyn FnOnce() -> Result<()> + Send + 'a>;

impl Clients<'_> {
    /// DuckDB is asked here and not in the script, so that it does not shift the joins away from the faults.
    pub fn script(&self, random: &mut StdRng) -> Result<Script<'_>> {
        let table = self.stage.new_name("t");
        let first = self.join(&table, random)?;
        let second = Make { replace: random.random_bool(0.7), ..self.join(&table, random)? };
        let (soon, later) = (millis(random, 0..150), millis(random, 0..5000));
        let coin: bool = random.random();
        let plot: i32 = match self.outlook {
            // A crowd has not the tables that the last plot needs.
            Outlook::Survivable if self.stage.scale == Scale::Crowd => random.random_range(0..7),
            Outlook::Survivable => random.random_range(0..8),
            Outlook::Wrecking => random.random_range(0..3),
            Outlook::Fatal => return Ok(Box::new(move || self.submit(&first))),
        };
        // A result is exported before anything races to replace or drop it, or it would often go unread.
        Ok(match Plot::VARIANTS[plot as usize] {
            Plot::JoinAndRead => Box::new(move || {
                self.submit(&first)?;
                self.export(&table, Twist::CountCopies)
            }),
            Plot::SubmitTwice => Box::new(move || {
                race(
                    || self.submit(&first),
                    if coin { soon } else { later },
                    || self.submit(&first),
                )?;
                self.submit(&first)
            }),
            Plot::RaceForATable => Box::new(move || {
                race(|| self.submit(&first), soon, || self.submit(&second))?;
                self.export(&table, Twist::CountCopies)
            }),
            Plot::ReplaceWhileRead => Box::new(move || {
                self.submit(&first)?;
                self.export(&table, Twist::None)?;
                let read_often = || (0..3).try_for_each(|_| self.export(&table, Twist::None));
                race(|| self.submit(&Make { replace: true, ..second }), later / 4, read_often)
            }),
            Plot::Cancel => Box::new(move || {
                let cancel = || self.ask(Request::Cancel { job: first.job.clone() });
                race(|| self.submit(&first), later, cancel)?;
                self.export(&table, Twist::None)?;
                if coin { self.submit(&first) } else { self.submit(&second) }
            }),
            Plot::KillTheClient => Box::new(move || {
                self.submit_with(&first, Twist::KillAfter(if coin { soon } else { later / 2 }))?;
                if coin { self.submit(&second) } else { self.submit(&first) }
            }),
            Plot::DropWhileRead => Box::new(move || {
                self.submit(&first)?;
                self.export(&table, Twist::None)?;
                self.export(&table, Twist::KillAfter(soon * 3))?;
                race(
                    || self.export(&table, Twist::None),
                    soon,
                    || self.ask(Request::Drop { table: table.clone() }),
                )
            }),
            Plot::ChangeAnInput => self.changing_input(first, later / 3, coin)?,
        })
    }

    /// Replaces or drops an input while a join reads it.
    fn changing_input(&self, join: Make, delay: Duration, replace: bool) -> Result<Script<'_>> {
        let (stock, table) = (self.stage.stock, self.stage.new_name("t"));
        let [ours, other] = [&stock.pairs[0], &stock.pairs[3]];
        let load = |pair: &Pair| self.stage.upload(&table, &pair.data.right.dir, false);
        let answer = |pair: &Pair| {
            stock.of_join(&Query::new(&ours.data.left.dir, &pair.data.right.dir, &[KEY], "left"))
        };
        let source = Source::Join {
            left: ours.names[0].clone(),
            right: table.clone(),
            how: "left".into(),
            placement: "lazy".into(),
            narrowing: Vec::new(),
        };
        let mut join = Make { source, expected: vec![answer(ours)?], ..join };
        let (before, after) = (load(ours)?, load(other)?);
        join.expected.extend(replace.then(|| answer(other)).transpose()?);
        Ok(Box::new(move || {
            self.submit(&before)?;
            let change =
                || if replace { self.submit(&after) } else { self.ask(Request::Drop { table }) };
            race(|| self.submit(&join), delay, change)
        }))
    }

    /// One question of the kind that a watching operator asks.
    pub fn look(&self, random: &mut StdRng) -> Result<()> {
        let job =
            self.submitted.lock().expect("no panic").choose(random).map(|make| make.job.clone());
        let request = match (random.random_range(0..5), job) {
            (0, _) => Request::Status,
            (2.., Some(job)) => Request::Job { job },
            _ => Request::Tables,
        };
        let twist = match self.outlook {
            Outlook::Fatal => Twist::KillAfter(Duration::from_secs(SHORT_PATIENCE_S)),
            _ => Twist::None,
        };
        self.stage.call_with(request, twist).map(drop)
    }

    pub fn export(&self, table: &str, twist: Twist) -> Result<()> {
        let patience_s =
            if self.outlook == Outlook::Wrecking { SHORT_PATIENCE_S } else { PATIENCE_S };
        let streamed = self.stage.is_varied && twist == Twist::None;
        let request = Request::Export { table: table.into(), patience_s, streamed };
        self.stage.call_with(request, twist).map(drop)
    }

    /// Streams an input, so that some reader is under way whenever a fault begins.
    pub fn stream(&self, random: &mut StdRng) -> Result<()> {
        let pair = self.stage.stock.pairs.choose(random).expect("some");
        let patience_s = match self.outlook {
            Outlook::Survivable => PATIENCE_S,
            _ => SHORT_PATIENCE_S / 2,
        };
        self.ask(Request::Export { table: pair.names[0].clone(), patience_s, streamed: true })
    }

    fn join(&self, table: &str, random: &mut StdRng) -> Result<Make> {
        let stock = self.stage.stock;
        let usable = |pair: &&Pair| pair.attached || self.outlook == Outlook::Survivable;
        let wanted = |pair: &&Pair| !self.only_hot || pair.names[0].starts_with(LARGE_HOT);
        let pairs = stock.joined_at(self.stage.scale);
        let pairs: Vec<&Pair> = pairs.iter().filter(usable).filter(wanted).collect();
        let pair =
            pairs.choose_weighted(random, |pair| 1.0 / pair.data.bytes().max(4_000_000) as f64)?;
        let [left, right] = if random.random_bool(0.75) { [0, 1] } else { [1, 0] };
        let (how, tables) = (*HOWS.choose(random).expect("some"), pair.data.tables());
        let mut query = Query::new(&tables[left].dir, &tables[right].dir, &[KEY], how);
        if self.stage.narrows {
            narrow(&mut query, [left, right], how, random);
        }
        Ok(Make {
            job: self.stage.new_name("j"),
            table: table.into(),
            replace: false,
            patience_s: if self.outlook == Outlook::Fatal { SHORT_PATIENCE_S } else { PATIENCE_S },
            source: Source::Join {
                left: pair.names[left].clone(),
                right: pair.names[right].clone(),
                how: how.into(),
                placement: self.stage.scale.placements().choose(random).expect("some").to_string(),
                narrowing: query.narrowing_args(),
            },
            expected: vec![stock.of_join(&query)?],
        })
    }

    fn submit(&self, make: &Make) -> Result<()> {
        self.submit_with(make, Twist::None)
    }

    fn submit_with(&self, make: &Make, twist: Twist) -> Result<()> {
        self.submitted.lock().expect("no panic").push(make.clone());
        self.stage.call_with(Request::Make(make.clone()), twist).map(drop)
    }

    fn ask(&self, request: Request) -> Result<()> {
        self.stage.call(request).map(drop)
    }
}

impl Stage<'_> {
    /// The job that makes `table` from the files in `dir`, or from their copies under the workers' input.
    pub fn upload(&self, table: &str, dir: &Path, attach: bool) -> Result<Make> {
        Ok(Make {
            job: self.new_name("j"),
            table: table.into(),
            replace: true,
            patience_s: PATIENCE_S,
            source: if attach {
                // Two copies vouch for one absent worker. That the operator has moved the files of
                // more to other machines, an attach cannot know.
                let absent = self.history().iter().rev().find_map(|entry| match entry {
                    Entry::Call(call) => answers::workers_absent(call),
                    _ => None,
                });
                Source::Attach { subdir: table.into(), allows_absent: absent > Some(1) }
            } else {
                Source::Load { dir: dir.into() }
            },
            expected: vec![self.stock.of_folder(dir)?],
        })
    }
}

fn millis(random: &mut StdRng, range: std::ops::Range<u64>) -> Duration {
    Duration::from_millis(random.random_range(range))
}

/// Starts `second` a while after `first`, and waits for both.
fn race(
    first: impl FnOnce() -> Result<()> + Send,
    delay: Duration,
    second: impl FnOnce() -> Result<()>,
) -> Result<()> {
    thread::scope(|scope| {
        let first = scope.spawn(first);
        thread::sleep(delay);
        second().and(first.join().expect("no panic"))
    })
}
