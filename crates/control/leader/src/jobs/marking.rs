//! Has the marks of a [rewrite](lazyjoin_model::Rewrite) counted, and logs what becomes of each file that has some.

use lazyjoin_catalog::{Catalog, Job, StageCommand};
use lazyjoin_model::{Failure, Fate, JobId, Marked, Table};
use lazyjoin_protocol::session::{Answer, Question};

use super::errands::Errands;
use crate::cluster::views::{Director, Proposer};
use crate::progress::stall_timer::StallTimer;

pub(crate) struct Marking {
    job: JobId,
    target: JobId,
    pub(super) errands: Errands,
    marked: Vec<Marked>,
}

impl Marking {
    /// It is `None` unless the job awaits the count.
    pub fn of(job: &Job, timer: StallTimer, catalog: &Catalog) -> Option<Marking> {
        let earlier = job.earlier.as_ref().filter(|it| it.awaits_count())?;
        let errands =
            Errands::new(job.id, catalog.tables().table(earlier.marks()?)?, |_| true, 0, timer);
        Some(Marking { job: job.id, target: earlier.target?, errands, marked: Vec::new() })
    }

    pub fn is_over(&self, catalog: &Catalog) -> bool {
        !catalog
            .jobs()
            .running(self.job)
            .iter()
            .flat_map(|it| &it.earlier)
            .any(|it| it.awaits_count())
    }

    pub fn review(&mut self, cluster: &mut Director) {
        let question = |_, lists: &Table, at: &[usize]| {
            Question::CountMarks(lists.files[at[0]].clone().into())
        };
        self.errands.review(question, cluster);
        if self.errands.is_done() && !self.is_over(cluster.catalog()) {
            self.marked.sort_unstable_by_key(|it| it.file);
            let (job, marked) = (self.job, self.marked[..].into());
            match self.marked.is_sorted_by(|a, b| a.file < b.file) {
                true => cluster.log.conclude(job, StageCommand::Mark { job, marked }),
                false => cluster.log.fail(job, mismatch()),
            }
        }
    }

    pub fn answer(&mut self, number: u32, answer: Answer, cluster: &mut Proposer) {
        let Some((answer, lists)) = self.errands.answer(number, answer, cluster) else { return };
        let marked = |(file, rows): (u32, u64)| {
            let fate = Fate::of(
                cluster.catalog().tables().table(self.target)?.files.get(file as usize)?,
                rows,
            )?;
            Some(Marked { file, list: lists[0] as u32, rows, fate })
        };
        let found = match answer {
            Answer::MarksCounted(counts) => {
                counts.into_iter().map(marked).collect::<Option<Vec<_>>>()
            }
            _ => None,
        };
        match found {
            Some(found) => self.marked.extend(found),
            None => cluster.log.fail(self.job, mismatch()),
        }
    }
}

fn mismatch() -> Failure {
    Failure::Mismatch("its marks do not fit its table's files".into())
}
