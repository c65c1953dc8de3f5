//! The faults that can strike, and what each does to the world.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use crate::host::Ailments;
use crate::stage::{Cue, note};
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Kill,
    EmptyDisk,
    /// The user's input goes too.
    EmptyMachine,
    OldDisk,
    LostForGood,
    PowerLoss,
    PowerLossEverywhere,
    Pause,
    NewWorker,
    SessionReset,
    FullCut,
    InboundCut,
    OutboundCut,
    PairCut,
    DataPortCut,
    SlowInbound,
    SlowOutbound,
    SlowBothWays,
    DiskHung,
    DiskFull,
    DiskErrors,
    ScratchFlip,
    SegmentFlip,
    InputFlip,
    CorruptIntake,
    CorruptScan,
    LeaderKilled,
    /// It is deposed, and goes on giving orders until it notices.
    LeaderCutOff,
    LeaderPaused,
    QuorumOutage,
    /// Only the sluggish seeds have it, so it is not among [`Kind::ALL`].
    ThreadsHung,
    /// SIGTERM. Only the seeds with departures have it.
    Drain,
}

#[derive(Clone, Copy, Debug)]
pub struct Incident {
    pub kind: Kind,
    pub host: usize,
    /// The other end of a cut between a pair.
    pub other: usize,
    pub cue: Cue,
    /// Absent if it never heals.
    pub lasts: Option<Duration>,
}

impl Kind {
    #[rustfmt::skip]
    pub const ALL: [Kind; 30] = {
        use Kind::*;
        [
            Kill, EmptyDisk, EmptyMachine, OldDisk, LostForGood, PowerLoss, PowerLossEverywhere,
            Pause, NewWorker, SessionReset, FullCut, InboundCut, OutboundCut, PairCut, DataPortCut,
            SlowInbound, SlowOutbound, SlowBothWays, DiskHung, DiskFull, DiskErrors, ScratchFlip,
            SegmentFlip, InputFlip, CorruptIntake, CorruptScan, LeaderKilled, LeaderCutOff,
            LeaderPaused, QuorumOutage,
        ]
    };

    pub fn is_slowness(self) -> bool {
        matches!(self, Kind::SlowInbound | Kind::SlowOutbound | Kind::SlowBothWays)
    }

    /// Whether it may be left unhealed, for the job to get round.
    pub fn can_last(self) -> bool {
        use Kind::*;
        self.is_slowness()
            || matches!(self, FullCut | PairCut | DataPortCut | DiskHung | DiskFull | DiskErrors)
    }
}

impl World {
    pub fn step_faults(&mut self) {
        let (stage, now, before) = (&self.stage, self.stage.now, self.active.len());
        self.active.retain(|(_, until)| until.is_none_or(|until| now < until));
        let due = Vec::from_iter(self.coming.extract_if(.., |incident| stage.is_due(incident.cue)));
        if due.is_empty() && self.active.len() == before {
            return;
        }
        note!(self.stage, "faults still active: {:?}", self.active_kinds());
        for incident in due {
            if self.strike(incident) {
                note!(self.stage, "FAULT {incident:?}");
                let when = match self.quorum.catalog.jobs().all_running() {
                    jobs if jobs.iter().any(|job| job.join.is_some()) => "during a join",
                    _ => "at another time",
                };
                self.stage.count(format!("fault {when}: {:?}", incident.kind));
                self.stage.facts.has_seen_faults = true;
                self.active.push((incident, incident.lasts.map(|lasts| now + lasts)));
            }
        }
        self.stage.facts.note_disturbance(now);
        self.stage.facts.healed_at = now;
        self.sum_ailments();
    }

    pub fn has_healed(&self) -> bool {
        self.active.iter().all(|(_, until)| until.is_none())
            && self.coming.iter().all(|incident| self.stage.time_of(incident.cue).is_none())
    }

    fn active_kinds(&self) -> Vec<(Kind, usize)> {
        self.active.iter().map(|(incident, _)| (incident.kind, incident.host)).collect()
    }

    /// Does what happens only once. Returns whether there was anything to strike.
    fn strike(&mut self, incident: Incident) -> bool {
        let Incident { kind, host: number, other, lasts, .. } = incident;
        if lasts.is_none() && !kind.is_slowness() {
            self.hosts[number].gear.is_maimed = true;
            self.hosts[other].gear.is_maimed |= kind == Kind::PairCut;
        }
        let (stage, host) = (&mut self.stage, &mut self.hosts[number]);
        let (disk, process) = (&mut host.gear.disk, host.process.as_deref_mut());
        match kind {
            Kind::EmptyDisk => disk.empty(stage.now),
            Kind::EmptyMachine | Kind::LostForGood => {
                disk.empty(stage.now);
                disk.inputs.clear();
                stage.facts.has_lost_input |= kind == Kind::EmptyMachine;
                host.gear.is_lost |= kind == Kind::LostForGood;
            }
            Kind::OldDisk => disk.restore(stage.now),
            Kind::NewWorker => {
                let spare = self.hosts.iter_mut().find(|host| !host.gear.has_arrived);
                return spare.map(|host| host.gear.has_arrived = true).is_some();
            }
            Kind::Drain => {
                return process.map(|it| it.signalled_at.get_or_insert(stage.now)).is_some();
            }
            Kind::SessionReset => return process.is_some_and(|it| it.hang_up(stage)),
            Kind::ScratchFlip => return process.is_some_and(|it| it.damage_runs(stage)),
            Kind::SegmentFlip | Kind::InputFlip => {
                let file = match kind {
                    Kind::SegmentFlip => disk.store.values_mut().choose(&mut stage.random),
                    _ => disk.inputs.values_mut().choose(&mut stage.random),
                };
                return file.map(|file| file.is_damaged = true).is_some();
            }
            Kind::CorruptIntake => return process.map(|it| it.spoils_intake = true).is_some(),
            Kind::CorruptScan => return process.map(|it| it.spoils_scan = true).is_some(),
            Kind::LeaderKilled
            | Kind::LeaderCutOff
            | Kind::LeaderPaused
            | Kind::QuorumOutage
            | Kind::PowerLossEverywhere => {
                return self.strike_leader(kind, lasts.unwrap_or_default());
            }
            _ => {}
        }
        true
    }

    pub fn sum_ailments(&mut self) {
        let machines =
            Vec::from_iter(self.hosts.iter().map(|it| it.gear.spec.site.machine.clone()));
        for (number, host) in self.hosts.iter_mut().enumerate() {
            let mut ailments = Ailments { is_down: !host.gear.has_arrived, ..Ailments::default() };
            for &(Incident { kind, host: at, other, .. }, _) in &self.active {
                match kind {
                    Kind::PowerLossEverywhere => ailments.is_dark = true,
                    Kind::PowerLoss => ailments.is_dark |= machines[at] == machines[number],
                    Kind::PairCut if other == number => ailments.cut_from.push(at),
                    _ if at == number => ailments.add(kind, other),
                    _ => {}
                }
            }
            ailments.is_down |= ailments.is_dark;
            if ailments.is_dark {
                host.gear.disk.lose_unsynced();
            }
            if let Some(process) = host.process.take_if(|_| ailments.is_down) {
                process.die(ailments.is_dark, &mut self.stage);
            }
            host.gear.ailments = ailments;
        }
    }

    /// Keeps an older copy of each disk that is to be replaced by one.
    pub fn back_up_disks(&mut self) {
        for incident in self.coming.iter().filter(|incident| incident.kind == Kind::OldDisk) {
            if self.stage.random.random_ratio(1, 40) {
                self.hosts[incident.host].gear.disk.back_up();
            }
        }
    }
}

impl Ailments {
    fn add(&mut self, kind: Kind, other: usize) {
        const SLOW_LOSS: f64 = 0.9;
        match kind {
            Kind::Kill | Kind::EmptyDisk | Kind::EmptyMachine | Kind::OldDisk => {
                self.is_down = true;
            }
            Kind::LostForGood => self.is_dark = true,
            Kind::Pause => self.is_paused = true,
            Kind::FullCut => (self.is_deaf, self.is_mute) = (true, true),
            Kind::InboundCut => self.is_deaf = true,
            Kind::OutboundCut => self.is_mute = true,
            Kind::PairCut => self.cut_from.push(other),
            Kind::DataPortCut => self.is_port_cut = true,
            Kind::SlowInbound => self.inbound_loss = SLOW_LOSS,
            Kind::SlowOutbound => self.outbound_loss = SLOW_LOSS,
            Kind::SlowBothWays => (self.inbound_loss, self.outbound_loss) = (SLOW_LOSS, SLOW_LOSS),
            Kind::ThreadsHung => self.are_threads_hung = true,
            Kind::DiskHung => self.is_disk_hung = true,
            Kind::DiskFull => self.is_disk_full = true,
            Kind::DiskErrors => self.is_disk_erring = true,
            _ => {}
        }
    }
}
