//! Plans a join, after two quick looks at its tables.
//!
//! A *survey* finds how much a predicate or a selection leaves of each side, and so which is the big
//! one. A *sample* then finds that side's popular keys. Both only make a plan better, so neither is
//! waited for long, and whatever is wrong with the request or a file is reported later.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_model::{
    Estimate, Failure, JoinRequest, KeySample, Plan, Side, Sides, Table, WorkerId,
};
use lazyjoin_placement::Draft;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Question, Sample, Scan};
use lazyjoin_rows::Shape;

use crate::outbox::Topic;
use crate::{Cluster, Ticket};

/// A look at a large file takes longer, since all of it is read before any of it is believed. Two
/// looks must end before the client asks again.
const LOOK_TIME_MIN: Duration = Duration::from_secs(1);
const LOOK_TIME_MAX: Duration = Duration::from_secs(4);
const LOOKED_AT_BYTES_PER_SECOND: f64 = 100e6;
const SAMPLES_PERCENT_MIN: usize = 75;

pub(crate) struct Planning {
    ticket: Ticket,
    seed: u64,
    surveys: Sides<Vec<Estimate>>,
    samples: Vec<KeySample>,
    /// How a predicate failed on some row that was surveyed.
    bad_row: Option<(Side, String)>,
    /// The look that is under way, how many more answers it wants, and until when.
    look: Option<(Look, usize, Duration)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Look {
    Survey,
    Sample,
}

/// One question of a look.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Asked {
    Survey(Side),
    Sample,
}

/// A plan, and what it was made from.
pub(crate) struct Planned<'a> {
    pub plan: Plan,
    pub shape: Shape,
    pub draft: Draft<'a>,
}

impl Planning {
    pub fn new(ticket: Ticket, seed: u64) -> Planning {
        let (surveys, samples, bad_row, look) = Default::default();
        Planning { ticket, seed, surveys, samples, bad_row, look }
    }

    /// Takes the next look if it is due. Returns whether the plan can now be made.
    pub fn advance(&mut self, join: &JoinRequest, cluster: &mut Cluster) -> bool {
        loop {
            let now = cluster.fleet.now();
            let (look, wanted) = match self.look {
                Some((_, 1.., until)) if now < until => return false,
                Some((Look::Sample, ..)) => return true,
                Some((Look::Survey, ..)) => (Look::Sample, self.ask_for_samples(join, cluster)),
                None => (Look::Survey, self.ask_for_surveys(join, cluster)),
            };
            self.look = Some((look, wanted, now + look_time(join, cluster)));
        }
    }

    pub fn hear(&mut self, asked: Asked, answer: Answer) {
        let ((Some((Look::Survey, wanted, _)), Asked::Survey(_))
        | (Some((Look::Sample, wanted, _)), Asked::Sample)) = (&mut self.look, asked)
        else {
            return;
        };
        match (asked, answer) {
            (Asked::Survey(side), Answer::Surveyed(found)) => self.surveys[side].push(found),
            (Asked::Survey(side), Answer::Failed { fault: Fault::Predicate(reason), .. }) => {
                self.bad_row = Some((side, reason));
            }
            (Asked::Sample, Answer::Sampled(sample)) => self.samples.push(sample),
            _ => {}
        }
        *wanted = wanted.saturating_sub(1);
    }

    /// A dry run has no later scan to report this.
    pub fn check_rows(&self) -> Result<(), Failure> {
        let Some((side, reason)) = &self.bad_row else { return Ok(()) };
        Err(Failure::BadJoin(format!(
            "--{side}-where fails on a row: {reason}; guard it with CASE or TRY_CAST"
        )))
    }

    pub fn plan<'a>(
        &self,
        join: &JoinRequest,
        cluster: &'a Cluster,
    ) -> Result<Planned<'a>, Failure> {
        let (draft, shape) = self.draft(join, cluster)?;
        let plan = draft.plan(shape.result_schema(), self.seed, &self.samples);
        Ok(Planned { plan, shape, draft })
    }

    /// All are wanted, since the quickest to answer are those that found nothing to read.
    fn ask_for_surveys(&self, join: &JoinRequest, cluster: &mut Cluster) -> usize {
        let mut sides = Side::BOTH.to_vec();
        sides.retain(|&side| join.spec.predicates[side].is_some() || !join.spec.select.is_empty());
        let drafted = (!sides.is_empty()).then(|| self.draft(join, cluster));
        let Some(Ok((draft, _))) = drafted else { return 0 };
        let scans = sides.into_iter().flat_map(|side| draft.surveys_wanted(side));
        let questions = self.questions(join, &draft, scans);
        let count = questions.len();
        for (worker, sample) in questions {
            let topic = Topic::Plan(self.ticket, Asked::Survey(sample.scan.split.side));
            cluster.outbox.ask(worker, Question::Survey(sample.into()), topic);
        }
        count
    }

    fn ask_for_samples(&self, join: &JoinRequest, cluster: &mut Cluster) -> usize {
        let Ok((draft, _)) = self.draft(join, cluster) else { return 0 };
        let questions = self.questions(join, &draft, draft.samples_wanted());
        let count = questions.len();
        for (worker, sample) in questions {
            let topic = Topic::Plan(self.ticket, Asked::Sample);
            cluster.outbox.ask(worker, Question::Sample(sample.into()), topic);
        }
        (count * SAMPLES_PERCENT_MIN).div_ceil(100)
    }

    fn questions(
        &self,
        join: &JoinRequest,
        draft: &Draft,
        scans: impl IntoIterator<Item = (WorkerId, Scan)>,
    ) -> Vec<(WorkerId, Sample)> {
        let (seed, keys_max) = (self.seed, draft.popular_max() as u32);
        let question = |(worker, scan)| {
            let schemas = draft.tables.map(|table| table.schema.clone());
            (worker, Sample { spec: join.spec.clone(), schemas, seed, scan, keys_max })
        };
        scans.into_iter().map(question).collect()
    }

    fn draft<'a>(
        &self,
        join: &JoinRequest,
        cluster: &'a Cluster,
    ) -> Result<(Draft<'a>, Shape), Failure> {
        let tables: Sides<&Table> = Sides::try_from_fn(|side| {
            let (name, tables) = (&join.tables[side], cluster.catalog().tables());
            tables.named(name).map(|it| &it.table).ok_or_else(|| Failure::NoSuchTable(name.clone()))
        })?;
        let shape = Shape::new(&tables.map(|table| table.schema.clone()), &join.spec);
        let shape = shape.map_err(|error| Failure::BadJoin(error.to_string()))?;
        let mut draft = Draft::new(tables, join.spec.how, join.policy, &cluster.fleet);
        for side in Side::BOTH {
            let mut verdicts = BTreeMap::new();
            draft.rule_out(side, |file| {
                let judge = || shape.rules_out(side, &file.labels);
                *verdicts.entry(file.labels.clone()).or_insert_with(judge)
            });
            draft.note_surveys(side, &self.surveys[side]);
        }
        Ok((draft, shape))
    }
}

fn look_time(join: &JoinRequest, cluster: &Cluster) -> Duration {
    let tables = Side::BOTH.map(|side| cluster.catalog().tables().named(&join.tables[side]));
    let mean_bytes = |table: &Table| table.bytes() / table.files.len().max(1) as u64;
    let file_bytes = tables.into_iter().flatten().map(|it| mean_bytes(&it.table)).max();
    let seconds = file_bytes.unwrap_or(0) as f64 / LOOKED_AT_BYTES_PER_SECOND;
    Duration::from_secs_f64(seconds).clamp(LOOK_TIME_MIN, LOOK_TIME_MAX)
}
