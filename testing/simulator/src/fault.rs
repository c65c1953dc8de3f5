//! The faults that can be injected, and what each does to the simulated cluster.
//!
//! A fault is pending until its trigger is due, and then active until it heals. Its one-off effect,
//! such as emptying a disk, happens when it begins. Its lasting effect is worked out afresh for
//! every host whenever the set of active faults changes, so overlapping faults heal independently.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use self::FaultKind::*;
use crate::env::{Trigger, trace};
use crate::host::Condition;
use crate::oracle::shortages;
use crate::quorum;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// The worker's process is killed, and starts again when the fault heals.
    Kill,
    /// The worker restarts without its stored data, but with the user's input files.
    EmptyDisk,
    /// The worker restarts without its stored data and without the user's input files.
    EmptyMachine,
    /// The worker restarts from an earlier copy of its stored data.
    OldDisk,
    LostForGood,
    /// Every worker on the host's machine stops without closing connections, and loses unsynced
    /// files.
    PowerLoss,
    PowerLossEverywhere,
    Pause,
    /// A spare host joins the cluster.
    NewWorker,
    /// The worker's connection to the leader is closed.
    SessionReset,
    FullCut,
    InboundCut,
    OutboundCut,
    /// Two workers cannot reach each other.
    PairCut,
    /// Other workers cannot connect to this one, but its session with the leader works.
    DataPortCut,
    SlowInbound,
    SlowOutbound,
    SlowBothWays,
    DiskHung,
    DiskFull,
    DiskErrors,
    /// A bit flips in a run in scratch. The next two flip one in a stored segment and in an input
    /// file.
    ScratchFlip,
    SegmentFlip,
    InputFlip,
    /// Faulty hardware gets the row checksum of the next join wrong or, for `CorruptScan`, of the
    /// next scan.
    CorruptJoin,
    CorruptScan,
    LeaderKilled,
    /// A new leader is elected, while the old one goes on giving orders until it notices.
    LeaderCutOff,
    LeaderPaused,
    /// No leader can be elected until the fault heals.
    QuorumOutage,
    /// Running scans and joins stop advancing. Only seeds with slow processors have this fault, so
    /// it is not in [`FaultKind::ALL`].
    ThreadsHung,
    /// The worker gets SIGTERM. Only seeds with departures have this fault.
    Drain,
    /// The worker restarts in the rack of the `other` host and, half of the time, names that host's
    /// machine too. Only seeds with racks have this fault.
    Relabel,
    /// The worker has a tenth of its disk, or of its processors. Only seeds with limited disks have these two.
    SlowDisk,
    SlowProcessors,
    /// Some of the files that the worker syncs read wrongly from then on. Only seeds that time the reading
    /// back have this fault.
    RottingDisk,
}

/// One fault of a scenario: what happens, to which host, when, and for how long.
#[derive(Clone, Copy, Debug)]
pub struct InjectedFault {
    pub kind: FaultKind,
    pub host: usize,
    /// The second host of a `PairCut` or a `Relabel`.
    pub other: usize,
    pub trigger: Trigger,
    /// Absent if it never heals.
    pub lasts: Option<Duration>,
}

/// A fault that has begun and has not healed yet.
#[derive(Clone, Copy)]
pub struct ActiveFault {
    pub fault: InjectedFault,
    /// Absent if it never heals.
    pub heals_at: Option<Duration>,
}

impl FaultKind {
    #[rustfmt::skip]
    pub const ALL: [FaultKind; 30] = {
        [
            Kill, EmptyDisk, EmptyMachine, OldDisk, LostForGood, PowerLoss, PowerLossEverywhere,
            Pause, NewWorker, SessionReset, FullCut, InboundCut, OutboundCut, PairCut, DataPortCut,
            SlowInbound, SlowOutbound, SlowBothWays, DiskHung, DiskFull, DiskErrors, ScratchFlip,
            SegmentFlip, InputFlip, CorruptJoin, CorruptScan, LeaderKilled, LeaderCutOff,
            LeaderPaused, QuorumOutage,
        ]
    };

    pub fn is_slowness(self) -> bool {
        matches!(self, SlowInbound | SlowOutbound | SlowBothWays | SlowDisk | SlowProcessors)
    }

    fn is_of_a_running_disk(self) -> bool {
        matches!(self, DiskHung | DiskFull | DiskErrors)
    }

    /// Whether the fault may stay unhealed for ever, so that jobs must work around it.
    pub fn can_last(self) -> bool {
        self.is_slowness()
            || matches!(self, FullCut | PairCut | DataPortCut | DiskHung | DiskFull | DiskErrors)
    }
}

/// Heals the faults whose time is over, and injects those that are due.
pub fn step(world: &mut World) {
    let (env, now, before) = (&world.env, world.env.now, world.active_faults.len());
    world.active_faults.retain(|it| it.heals_at.is_none_or(|heals_at| now < heals_at));
    let due =
        Vec::from_iter(world.pending_faults.extract_if(.., |fault| env.is_due(fault.trigger)));
    if due.is_empty() && world.active_faults.len() == before {
        return;
    }
    trace!(world.env, "faults still active: {:?}", active_kinds(world));
    for fault in due {
        if inject(world, fault) {
            trace!(world.env, "FAULT {fault:?}");
            let when = match world.quorum.catalog.jobs().all_running() {
                jobs if jobs.iter().any(|job| job.join.is_some()) => "during a join",
                _ => "at another time",
            };
            world.env.count(format!("fault {when}: {:?}", fault.kind));
            world.env.history.has_seen_faults = true;
            world.env.history.may_have_lost_workers |= !fault.kind.is_of_a_running_disk();
            let heals_at = fault.lasts.map(|lasts| now + lasts);
            world.active_faults.push(ActiveFault { fault, heals_at });
        }
    }
    world.env.history.record_disturbance(now);
    world.env.history.healed_at = now;
    update_conditions(world);
    shortages::record(world);
}

/// Whether every fault that will ever heal has healed, and no other is known to be coming.
pub fn has_healed(world: &World) -> bool {
    world.active_faults.iter().all(|it| it.heals_at.is_none())
        && world.pending_faults.iter().all(|fault| world.env.time_of(fault.trigger).is_none())
}

fn active_kinds(world: &World) -> Vec<(FaultKind, usize)> {
    world.active_faults.iter().map(|it| (it.fault.kind, it.fault.host)).collect()
}

/// Applies the fault's one-off effect. Returns false if it had no target, such as a flip on an
/// empty disk.
fn inject(world: &mut World, fault: InjectedFault) -> bool {
    let InjectedFault { kind, host: number, other, lasts, .. } = fault;
    if lasts.is_none() && !kind.is_slowness() {
        for host in [number].into_iter().chain((kind == PairCut).then_some(other)) {
            world.hosts[host].hardware.has_permanent_fault = true;
            world.hosts[host].hardware.may_withhold_files |= kind != DiskFull;
        }
    }
    let other_site = world.hosts[other].hardware.spec.site.clone();
    let (env, host) = (&mut world.env, &mut world.hosts[number]);
    let (disk, process) = (&mut host.hardware.disk, host.process.as_deref_mut());
    match kind {
        EmptyDisk => disk.empty(env.now),
        EmptyMachine | LostForGood => {
            disk.empty(env.now);
            disk.has_lost_inputs |= !disk.inputs.is_empty();
            env.history.has_lost_input |= kind == EmptyMachine;
            env.history.emptied_hosts.extend((!disk.inputs.is_empty()).then_some(number));
            env.history
                .lost_inputs_of
                .entry(number)
                .or_default()
                .extend(disk.inputs.keys().cloned());
            let seen = disk
                .inputs
                .iter()
                .map(|(path, it)| (number, path.clone(), it.content.stats.checksum));
            env.history.inputs_seen_at.extend(seen.map(|it| (it, env.now)));
            env.history.lost_inputs.extend(std::mem::take(&mut disk.inputs).into_keys());
            host.hardware.is_lost |= kind == LostForGood;
        }
        OldDisk => disk.restore(env.now),
        Relabel if env.random.random() => host.hardware.spec.site = other_site,
        Relabel => host.hardware.spec.site.rack = other_site.rack,
        NewWorker => {
            let spare = world.hosts.iter_mut().find(|host| !host.hardware.is_in_cluster);
            return spare.map(|host| host.hardware.is_in_cluster = true).is_some();
        }
        Drain => {
            return process.map(|it| it.signalled_at.get_or_insert(env.now)).is_some();
        }
        SessionReset => return process.is_some_and(|it| it.close_session(env)),
        ScratchFlip => return process.is_some_and(|it| it.damage_runs(env)),
        SegmentFlip | InputFlip => {
            let file = match kind {
                SegmentFlip => disk.store.values_mut().choose(&mut env.random),
                _ => disk.inputs.values_mut().choose(&mut env.random),
            };
            return file.map(|file| file.is_damaged = true).is_some();
        }
        CorruptJoin => {
            return process.map(|it| it.corrupts_next_join = true).is_some();
        }
        CorruptScan => {
            return process.map(|it| it.corrupts_next_scan = true).is_some();
        }
        LeaderKilled | LeaderCutOff | LeaderPaused | QuorumOutage | PowerLossEverywhere => {
            return quorum::inject_on_leader(world, kind, lasts.unwrap_or_default());
        }
        _ => {}
    }
    true
}

/// Works out each host's condition from the active faults, and kills processes on hosts that
/// are down.
pub fn update_conditions(world: &mut World) {
    let machines =
        Vec::from_iter(world.hosts.iter().map(|it| it.hardware.spec.site.machine.clone()));
    for (number, host) in world.hosts.iter_mut().enumerate() {
        let mut condition =
            Condition { is_down: !host.hardware.is_in_cluster, ..Condition::default() };
        for InjectedFault { kind, host: at, other, .. } in
            world.active_faults.iter().map(|it| it.fault)
        {
            match kind {
                PowerLossEverywhere => condition.is_powered_off = true,
                PowerLoss => condition.is_powered_off |= machines[at] == machines[number],
                PairCut if other == number => condition.cut_from.push(at),
                DataPortCut if at != number => condition.closed_ports.push(at),
                _ if at == number => condition.add(kind, other),
                _ => {}
            }
        }
        condition.is_down |= condition.is_powered_off;
        if condition.is_powered_off {
            host.hardware.disk.lose_unsynced();
        }
        if let Some(process) = host.process.take_if(|_| condition.is_down) {
            process.die(condition.is_powered_off, &mut world.env);
            world.nights.note_restart();
        }
        host.hardware.condition = condition;
    }
}

/// At random moments, takes the backup that a pending `OldDisk` fault will restore.
pub fn back_up_disks(world: &mut World) {
    for fault in world.pending_faults.iter().filter(|fault| fault.kind == OldDisk) {
        if world.env.random.random_ratio(1, 40) {
            world.hosts[fault.host].hardware.disk.back_up();
        }
    }
}

impl Condition {
    fn add(&mut self, kind: FaultKind, other: usize) {
        const SLOW_LOSS: f64 = 0.9;
        match kind {
            Kill | EmptyDisk | EmptyMachine | OldDisk | Relabel => {
                self.is_down = true;
            }
            LostForGood => self.is_powered_off = true,
            Pause => self.is_paused = true,
            FullCut => (self.is_inbound_cut, self.is_outbound_cut) = (true, true),
            InboundCut => self.is_inbound_cut = true,
            OutboundCut => self.is_outbound_cut = true,
            PairCut => self.cut_from.push(other),
            DataPortCut => self.is_port_cut = true,
            SlowInbound => self.inbound_loss = SLOW_LOSS,
            SlowOutbound => self.outbound_loss = SLOW_LOSS,
            SlowBothWays => (self.inbound_loss, self.outbound_loss) = (SLOW_LOSS, SLOW_LOSS),
            SlowDisk => self.disk_loss = SLOW_LOSS,
            SlowProcessors => self.processor_loss = SLOW_LOSS,
            ThreadsHung => self.are_threads_hung = true,
            DiskHung => self.is_disk_hung = true,
            RottingDisk => self.is_disk_rotting = true,
            DiskFull => self.is_disk_full = true,
            DiskErrors => self.has_disk_errors = true,
            _ => {}
        }
    }
}
