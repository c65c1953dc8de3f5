//! A worker's answers to the leader.

use lazyjoin_model::{FileFacts, Location, SegmentId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Described, Question};

use super::Process;
use crate::data;
use crate::host::Gear;
use crate::stage::Stage;

impl Process {
    pub(super) fn answer(
        &mut self,
        question: Question,
        gear: &mut Gear,
        stage: &mut Stage,
    ) -> Answer {
        let answer = match question {
            Question::Describe { folder } => {
                gear.try_read(stage).and_then(|()| describe(&folder, gear))
            }
            Question::Survey(_) => unreachable!("every join takes all rows and columns"),
            Question::Sample(wanted) => gear.try_read(stage).map(|()| {
                // Half of all joins find a popular key, with up to all of the rows.
                let count = (wanted.seed % 2000).saturating_sub(1000) as u32;
                let repeated = vec![(lazyjoin_model::Fingerprint::of(wanted.seed), count)];
                Answer::Sampled(lazyjoin_model::KeySample { rows: 1000, null_rows: 0, repeated })
            }),
            Question::Inventory(job) => gear.try_read(stage).map(|()| {
                let stored =
                    gear.disk.store.iter().filter(|(id, _)| job.is_none_or(|it| it == id.job));
                let facts = stored.map(|(&id, file)| (id, file.content.facts));
                Answer::Inventory(facts.map(|(id, it)| (id, it.bytes, it.checksum)).collect())
            }),
            Question::Confirm(mut segments) => {
                segments.retain(|&(id, facts)| !self.prove(id, facts, gear, stage));
                Ok(Answer::Lacking(segments.into_iter().map(|(id, _)| id).collect()))
            }
            Question::Witness(mark) => gear.try_write(stage).map(|()| {
                gear.disk.mark = gear.disk.mark.max(Some(mark));
                Answer::Synced
            }),
            Question::Errand(_) => Err(Fault::S3Refused("no S3 is simulated".into())),
            Question::Keep { .. } => gear.try_write(stage).map(|()| Answer::Synced),
        };
        answer.unwrap_or_else(|fault| Answer::Failed { file: None, fault })
    }

    /// What this incarnation wrote is not read again, so a bit that has since flipped goes unseen.
    pub(super) fn prove(
        &mut self,
        id: SegmentId,
        facts: FileFacts,
        gear: &mut Gear,
        stage: &mut Stage,
    ) -> bool {
        let is_proven = self.proven.contains(&id) && gear.disk.store.contains_key(&id);
        if !is_proven && self.read(&Location::Store(id), facts, gear, stage).is_err() {
            return false;
        }
        gear.disk.store.get_mut(&id).expect("it was just found").is_synced = true;
        self.proven.insert(id);
        true
    }
}

fn describe(folder: &str, gear: &Gear) -> Result<Answer, Fault> {
    let mut described = Described { schemas: vec![data::schema()], files: Vec::new() };
    for (path, file) in gear.disk.inputs.iter().filter(|(path, _)| path.starts_with(folder)) {
        if file.is_damaged {
            return Err(Fault::Unreadable("a page fails its checksum".into()));
        }
        described.files.push((path.clone(), file.content.facts, 0));
    }
    Ok(Answer::Described(described))
}
