//! Plans a join, after its [`Analysis`] and some quick rounds of questions about its tables.
//!
//! First, *size estimates* find how much a predicate or a selection leaves of each side, and so
//! which side is the big one. Then *samples* find that side's popular keys, and a *survey* whether
//! few of its rows match, which may take one more round. A last *census* may find more popular keys. All only improve the plan, so none is waited for long, and whatever is wrong with the request or a file is
//! reported later.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_catalog::Catalog;
use lazyjoin_model::{
    Estimate, Failure, JobId, JobRequest, JoinRequest, JoinType, KeyCounts, KeySample,
    PartitionField, Plan, Side, Sides, Table, Work, WorkerId,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Census, NarrowKeys, Question, Sample, Scan};
use lazyjoin_rows::SMALL_FILE_BYTES;
use lazyjoin_scheduler::{Draft, Sampled, Survey};

use super::analysis::{Analysis, Analyzed, Resolution};
use super::key_counts::{self, COUNTED_ROWS, COUNTED_SPLITS_MAX};
use crate::cluster::outbox::{Inquiry, Outbox, PlanQuestion, Topic};
use crate::cluster::views::{Asker, Observer};
use crate::interface::Ticket;

/// A round takes longer when files are large, since a worker verifies a whole file before it trusts
/// any of it. Both rounds must end before the client asks again.
const ROUND_TIME_MIN: Duration = Duration::from_secs(1);
const ROUND_TIME_MAX: Duration = Duration::from_secs(4);
const READ_BYTES_PER_SECOND: f64 = 100e6;
/// The slowest workers' samples are not waited for.
const SAMPLES_PERCENT_MIN: usize = 75;
/// Each question carries both schemas, so fewer are asked about tables whose schemas are huge.
const ROUND_SCHEMA_BYTES_MAX: usize = 64 << 20;

/// Collects the workers' answers for one join's plan.
pub(crate) struct Planning {
    /// That of its client's request. A stage has no client, and draws one at random.
    pub ticket: Ticket,
    /// The running query of which it is a stage. That says what its tables' names refer to.
    parent: Option<JobId>,
    input_versions: BTreeMap<String, JobId>,
    seed: u64,
    partition_by: Vec<PartitionField>,
    wants_samples: bool,
    analysis: Option<AnalysisState>,
    size_estimates: Sides<Vec<Estimate>>,
    sampled: Sampled,
    surveying: Surveying,
    /// Present once all other rounds are over.
    census: Option<CensusRound>,
    /// Present if only the counts of the left table's keys are wanted.
    counted: Option<Vec<KeySample>>,
    /// How a predicate failed on some row that was estimated.
    bad_row: Option<(Side, String)>,
    round: Option<Round>,
}

/// The analysis of the join against these versions of its tables.
struct AnalysisState {
    versions: Vec<JobId>,
    stage: AnalysisStage,
}

enum AnalysisStage {
    Waiting,
    /// Dropping the handle stops the analysis.
    Running {
        _waiter: Arc<()>,
    },
    Done(Result<Box<Resolution>, Failure>),
}

/// The questions that are out now: first those for size estimates, and then those for samples.
#[derive(Clone, Copy)]
struct Round {
    is_sampling: bool,
    answers_wanted: usize,
    until: Duration,
}

/// The survey's first questions go out with those for samples, and any others in a round of their own.
#[derive(Default)]
struct Surveying {
    found: Survey,
    /// How many of its questions have no answer yet, and how many are not waited for.
    unanswered: usize,
    spared: usize,
    is_all_asked: bool,
}

/// It has no members if it is not worth its time.
struct CensusRound {
    members: usize,
    heard: usize,
    began: Duration,
    until: Duration,
}

/// A plan, and what it was made from.
pub(crate) struct Planned<'a> {
    pub plan: Plan,
    pub resolved: &'a Resolution,
    pub draft: Draft<'a>,
}

impl Planning {
    pub fn new(ticket: Ticket, seed: u64, request: &JobRequest, catalog: &Catalog) -> Planning {
        let (size_estimates, sampled, bad_row, round) = Default::default();
        Planning {
            ticket,
            parent: None,
            input_versions: request.input_versions.clone(),
            seed,
            partition_by: request.write.partitioning().to_vec(),
            // A refresh has use for popular keys only if it is full.
            wants_samples: !request.is_refresh()
                || catalog.base_named(&request.into).is_err()
                || matches!(&request.work, Work::Join(join) if !join.is_refreshable_in_part()),
            analysis: None,
            size_estimates,
            sampled,
            census: None,
            surveying: Surveying::default(),
            counted: None,
            bad_row,
            round,
        }
    }

    /// Its seed is fixed, so that a statement over the same tables gets the same plan.
    pub fn of_key_counts(ticket: Ticket, request: &JobRequest, catalog: &Catalog) -> Planning {
        let counted = Some(Vec::new());
        Planning { wants_samples: false, counted, ..Planning::new(ticket, 0, request, catalog) }
    }

    pub fn within(self, parent: JobId) -> Planning {
        Planning { parent: Some(parent), ..self }
    }

    pub fn cancel_questions(&self, outbox: &mut Outbox) {
        outbox.cancel_questions(|topic| {
            matches!(topic, Topic::Submission(of, Inquiry::Plan(_) | Inquiry::Preview) if *of == self.ticket)
        });
    }

    /// Starts the next round if it is due. Returns whether the plan can now be made.
    pub fn advance(&mut self, join: &JoinRequest, cluster: &mut Asker) -> bool {
        let Ok(inputs) = self.inputs(join, cluster.catalog()) else { return true };
        // A table may be replaced while the request waits.
        let versions = Vec::from_iter(inputs.values().map(|table| table.job));
        self.analysis.take_if(|it| it.versions != versions);
        let waiting = AnalysisState { versions, stage: AnalysisStage::Waiting };
        if !matches!(self.analysis.get_or_insert(waiting).stage, AnalysisStage::Done(_)) {
            return false;
        }
        // Each of its stages is planned when it is due.
        if !join.query.earlier.is_empty() {
            return true;
        }
        if self.census.is_none() && self.advance_rounds(join, cluster) {
            self.census = Some(self.ask_for_census(join, cluster));
        }
        let (now, Some(census)) = (cluster.fleet.now(), &mut self.census) else { return false };
        if let Some(grace) = Census::grace(census.heard, census.members, now - census.began) {
            census.until = census.until.min(now + grace);
        }
        census.heard >= census.members || now >= census.until
    }

    /// Returns whether the rounds before the census are over.
    fn advance_rounds(&mut self, join: &JoinRequest, cluster: &mut Asker) -> bool {
        loop {
            let now = cluster.fleet.now();
            let (is_sampling, answers_wanted) = match self.round {
                Some(round) if round.answers_wanted > 0 && now < round.until => return false,
                Some(_) if !self.wants_samples => return true,
                Some(round) if round.is_sampling && now >= round.until => return true,
                Some(round)
                    if round.is_sampling && self.surveying.unanswered > self.surveying.spared =>
                {
                    return false;
                }
                Some(_) if self.surveying.is_all_asked => return true,
                Some(round) if round.is_sampling => {
                    self.surveying.is_all_asked = true;
                    self.ask_for_survey(join, cluster);
                    (true, 0)
                }
                Some(_) => {
                    self.ask_for_survey(join, cluster);
                    self.surveying.is_all_asked = self.surveying.unanswered == 0;
                    (true, self.ask_for_samples(join, cluster))
                }
                None => {
                    let size_estimates = self.ask_for_size_estimates(join, cluster);
                    (false, size_estimates + self.ask_for_key_counts(join, cluster))
                }
            };
            let until = now + self.round_time(join, cluster.catalog());
            self.round = Some(Round { is_sampling, answers_wanted, until });
        }
    }

    pub fn awaits_analysis(&self) -> bool {
        self.analysis.as_ref().is_some_and(|it| matches!(it.stage, AnalysisStage::Waiting))
    }

    pub fn start_analysis(&mut self, join: &JoinRequest, catalog: &Catalog) -> Option<Analysis> {
        let (inputs, waiter) = (self.inputs(join, catalog).ok()?, Arc::default());
        let analysis = Analysis::new(self.ticket, self.seed, join, &inputs, &waiter);
        let stage = AnalysisStage::Running { _waiter: waiter };
        self.analysis = Some(AnalysisState { versions: analysis.versions.clone(), stage });
        Some(analysis)
    }

    pub fn finish_analysis(&mut self, analyzed: Analyzed) {
        if let Some(state) = self.analysis.as_mut().filter(|it| it.versions == analyzed.versions) {
            state.stage = AnalysisStage::Done(analyzed.outcome.map(Box::new));
        }
    }

    pub fn hear(&mut self, asked: PlanQuestion, answer: Answer) {
        if let PlanQuestion::Survey(side) = asked {
            self.surveying.unanswered = self.surveying.unanswered.saturating_sub(1);
            if let Answer::Sampled(sample) = answer {
                self.surveying.found.note(side, sample);
            }
            return;
        }
        if let (PlanQuestion::Census, Some(census)) = (asked, &mut self.census) {
            census.heard += 1;
            if let Answer::Sampled(range) = answer {
                self.sampled.census.push(range);
            }
            return;
        }
        let is_sample = asked == PlanQuestion::Sample;
        let Some(round) = self.round.as_mut().filter(|it| it.is_sampling == is_sample) else {
            return;
        };
        match (asked, answer) {
            (PlanQuestion::SizeEstimate(side), Answer::SizeEstimated(found)) => {
                self.size_estimates[side].push(found)
            }
            (
                PlanQuestion::SizeEstimate(side),
                Answer::Failed { fault: Fault::Predicate(reason), .. },
            ) => {
                self.bad_row = Some((side, reason));
            }
            (PlanQuestion::Sample, Answer::Sampled(sample)) => self.sampled.samples.push(sample),
            (PlanQuestion::KeyCounts, Answer::Sampled(sample)) => {
                self.counted.get_or_insert_default().push(sample)
            }
            _ => {}
        }
        round.answers_wanted = round.answers_wanted.saturating_sub(1);
    }

    /// Reports a predicate that failed on a row. Only a dry run needs this, since a real join's
    /// scan finds the same row.
    pub fn check_rows(&self) -> Result<(), Failure> {
        let Some((side, reason)) = &self.bad_row else { return Ok(()) };
        Err(Failure::BadJoin(format!(
            "--{side}-where fails on a row: {reason}; guard it with CASE or TRY_CAST"
        )))
    }

    /// Call this only just after [`Planning::advance`] has returned true.
    pub fn plan<'a>(
        &'a self,
        join: &JoinRequest,
        cluster: Observer<'a>,
    ) -> Result<Planned<'a>, Failure> {
        let (draft, resolved) = self.surveyed_draft(join, cluster)?;
        let plan = draft.plan(resolved.result.clone(), self.seed, &self.sampled);
        Ok(Planned { plan, resolved, draft })
    }

    pub fn key_counts(&self, plan: &Plan) -> Option<KeyCounts> {
        self.counted.as_ref().map(|samples| key_counts::of(samples, plan.estimates.left))
    }

    /// The keys are those of all rows, since a predicate may leave too few to count.
    fn ask_for_key_counts(&self, join: &JoinRequest, cluster: &mut Asker) -> usize {
        let drafted = self.counted.as_ref().map(|_| self.draft(join, cluster.observer()));
        let Some(Ok((draft, _))) = drafted else { return 0 };
        let scans = draft.size_estimates_wanted(Side::Left);
        let gap = scans.len().div_ceil(COUNTED_SPLITS_MAX).max(1);
        let questions = self.questions(&draft, scans.into_iter().step_by(gap));
        let count = questions.len();
        for (worker, mut sample) in questions {
            sample.spec.predicates = Sides::default();
            sample.narrow =
                Some(NarrowKeys { hash_max: u32::MAX, rows_max: COUNTED_ROWS / count as u32 });
            let topic = Topic::Submission(self.ticket, Inquiry::Plan(PlanQuestion::KeyCounts));
            cluster.outbox.ask(worker, Question::Sample(sample.into()), topic);
        }
        count
    }

    /// Returns how many answers to wait for. That is all of them, since the quickest to answer are
    /// the workers that found nothing to read.
    fn ask_for_size_estimates(&self, join: &JoinRequest, cluster: &mut Asker) -> usize {
        let mut sides = Side::BOTH.to_vec();
        let selects = !join.spec.select.is_empty() || join.spec.steps.columns.is_some();
        let selects = selects && self.counted.is_none();
        sides.retain(|&side| join.spec.predicates[side].is_some() || selects);
        let drafted = (!sides.is_empty()).then(|| self.draft(join, cluster.observer()));
        let Some(Ok((draft, _))) = drafted else { return 0 };
        let scans = sides.into_iter().flat_map(|side| draft.size_estimates_wanted(side));
        let questions = self.questions(&draft, scans);
        let count = questions.len();
        for (worker, sample) in questions {
            let asked = PlanQuestion::SizeEstimate(sample.scan.split.side);
            let topic = Topic::Submission(self.ticket, Inquiry::Plan(asked));
            cluster.outbox.ask(worker, Question::SizeEstimate(sample.into()), topic);
        }
        count
    }

    fn ask_for_samples(&self, join: &JoinRequest, cluster: &mut Asker) -> usize {
        let Ok((draft, _)) = self.draft(join, cluster.observer()) else { return 0 };
        let questions = self.questions(&draft, draft.samples_wanted());
        let count = questions.len();
        for (worker, sample) in questions {
            let topic = Topic::Submission(self.ticket, Inquiry::Plan(PlanQuestion::Sample));
            cluster.outbox.ask(worker, Question::Sample(sample.into()), topic);
        }
        (count * SAMPLES_PERCENT_MIN).div_ceil(100)
    }

    fn ask_for_census(&self, join: &JoinRequest, cluster: &mut Asker) -> CensusRound {
        let (began, samples) = (cluster.fleet.now(), &self.sampled.samples);
        let mut round = CensusRound { members: 0, heard: 0, began, until: began };
        let drafted = (!samples.is_empty()).then(|| self.surveyed_draft(join, cluster.observer()));
        let Some(Ok((draft, _))) = drafted else { return round };
        let Some((scans, mut census, keys_max)) = draft.census_wanted(samples) else {
            return round;
        };
        let questions = self.questions(&draft, census.members.iter().copied().zip(scans));
        census.members.truncate(questions.len());
        // The members need some time to count what they have gathered.
        (round.members, round.until) = (questions.len(), began + census.time * 4 / 3);
        for (position, (worker, sample)) in (0..).zip(questions) {
            let (census, keys_max) = (Some(Census { position, ..census.clone() }), keys_max as u32);
            let topic = Topic::Submission(self.ticket, Inquiry::Plan(PlanQuestion::Census));
            let question = Question::Sample(Sample { census, keys_max, ..sample }.into());
            cluster.outbox.ask(worker, question, topic);
        }
        round
    }

    fn ask_for_survey(&mut self, join: &JoinRequest, cluster: &mut Asker) {
        let Ok((draft, _)) = self.draft(join, cluster.observer()) else { return };
        // The left rows of a semi join are always counted, which takes their predicate's verdict on all.
        if join.spec.how == JoinType::Semi
            && join.spec.predicates.left.is_some()
            && draft.big_side() == Side::Left
        {
            return;
        }
        let wanted =
            draft.survey_wanted(self.surveying.is_all_asked.then_some(&self.surveying.found));
        let (scans, ranges): (Vec<_>, Vec<_>) =
            wanted.into_iter().map(|(worker, scan, narrow)| ((worker, scan), Some(narrow))).unzip();
        let questions = self.questions(&draft, scans);
        self.surveying.unanswered += questions.len();
        self.surveying.spared = match self.surveying.is_all_asked {
            true => 0,
            false => questions.len() * (100 - SAMPLES_PERCENT_MIN) / 100,
        };
        for ((worker, sample), narrow) in questions.into_iter().zip(ranges) {
            let asked = PlanQuestion::Survey(sample.scan.split.side);
            let topic = Topic::Submission(self.ticket, Inquiry::Plan(asked));
            cluster.outbox.ask(worker, Question::Sample(Sample { narrow, ..sample }.into()), topic);
        }
    }

    fn questions(
        &self,
        draft: &Draft,
        scans: impl IntoIterator<Item = (WorkerId, Scan)>,
    ) -> Vec<(WorkerId, Sample)> {
        let Ok(Resolution { spec, .. }) = self.resolution() else { return Vec::new() };
        let (seed, keys_max) = (self.seed, draft.sample_keys_max() as u32);
        let question = |(worker, scan)| {
            let schemas = draft.tables.map(|table| table.schema.clone());
            (
                worker,
                Sample {
                    spec: spec.clone(),
                    schemas,
                    seed,
                    scan,
                    keys_max,
                    narrow: None,
                    census: None,
                },
            )
        };
        let schema_bytes = draft.tables.left.schema.0.len() + draft.tables.right.schema.0.len();
        scans.into_iter().take(ROUND_SCHEMA_BYTES_MAX / schema_bytes.max(1)).map(question).collect()
    }

    fn surveyed_draft<'a>(
        &'a self,
        join: &JoinRequest,
        cluster: Observer<'a>,
    ) -> Result<(Draft<'a>, &'a Resolution), Failure> {
        let (mut draft, resolved) = self.draft(join, cluster)?;
        if self.surveying.is_all_asked {
            draft.note_survey(&self.surveying.found, self.seed);
        }
        Ok((draft, resolved))
    }

    fn draft<'a>(
        &'a self,
        join: &JoinRequest,
        cluster: Observer<'a>,
    ) -> Result<(Draft<'a>, &'a Resolution), Failure> {
        let (inputs, resolved) = (self.inputs(join, cluster.log.catalog())?, self.resolution()?);
        let table = |name: &String| resolved.views.get(name).unwrap_or_else(|| inputs[name]);
        let tables = join.tables.map(table);
        let racks = cluster.catalog().roster().racks();
        let mut draft = Draft::new(tables, join.spec.how, join.policy, cluster.fleet, racks);
        draft.for_steps(&join.spec, join.query.lookups.iter().map(|it| table(it).job).collect());
        draft.allow_spreading(resolved.spreadable);
        for side in Side::BOTH {
            draft.rule_out(side, &resolved.ruled_out[side]);
            draft.note_size_estimates(side, &self.size_estimates[side]);
        }
        draft.follow_partitions(&self.partition_by, SMALL_FILE_BYTES);
        Ok((draft, resolved))
    }

    fn resolution(&self) -> Result<&Resolution, Failure> {
        match self.analysis.as_ref().map(|it| &it.stage) {
            Some(AnalysisStage::Done(outcome)) => outcome.as_deref().map_err(Failure::clone),
            _ => unreachable!("a join is analyzed before it is drafted"),
        }
    }

    /// The tables that exist already, by their names in the request.
    fn inputs<'a, 'j>(
        &self,
        join: &'j JoinRequest,
        catalog: &'a Catalog,
    ) -> Result<BTreeMap<&'j String, &'a Table>, Failure> {
        let pinned = |parent, name: &String| {
            catalog.tables().table(catalog.jobs().running(parent)?.earlier.as_ref()?.tables[name])
        };
        let find = |name: &String| match self.parent {
            None => catalog.tables().input(name, &self.input_versions),
            Some(parent) => pinned(parent, name).ok_or_else(|| Failure::NoSuchTable(name.clone())),
        };
        join.inputs().map(|name| Ok((name, find(name)?))).collect()
    }

    fn round_time(&self, join: &JoinRequest, catalog: &Catalog) -> Duration {
        let mean_bytes = |table: &Table| table.bytes() / table.files.len().max(1) as u64;
        let tables = self.inputs(join, catalog).unwrap_or_default().into_values();
        let seconds = tables.map(mean_bytes).max().unwrap_or(0) as f64 / READ_BYTES_PER_SECOND;
        Duration::from_secs_f64(seconds).clamp(ROUND_TIME_MIN, ROUND_TIME_MAX)
    }
}
