//! The family of seeds in which one replicated table is attached night after night. On most days its user adds,
//! moves, rewrites and deletes files. On the others a disk rots, rolls back or is swapped, and is mended after the
//! attach. The last worker has no file of the user's, and may lose its store or retire.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use lazyjoin_model::{AttachOptions, DataLoss, JobRequest, KIB, Sides, Work};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::client::{Client, Operation};
use crate::data::{self, Content};
use crate::disk::{Disk, File};
use crate::env::{Milestone, Trigger, trace};
use crate::fault::{FaultKind, InjectedFault};
use crate::host::address;
use crate::inputs::Image;
use crate::scenario::{AMPLE_STALL_TIMEOUT, Scenario};
use crate::world::World;

pub const NIGHT_SEEDS: Range<u64> = 75_000_000..80_000_000;
pub const TABLE: &str = "scans";
const FOLDER: &str = "scans/";
const DAY: Duration = Duration::from_secs(24 * 3600);

/// What happens before an attach.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Day {
    Ordinary,
    /// Nothing. It comes again until its attach commits.
    Quiet,
    /// A file's bytes change, and its time of modification does not. It may have had a `chmod` or a move too.
    Rot,
    /// The disk is as it was before the user's last changes.
    Rollback {
        is_stopped: bool,
    },
    /// Another disk has a copy of that image.
    Swap {
        is_stopped: bool,
    },
    /// The next two look just like the user's own acts.
    BackupCopiedOver,
    RollbackAndWrite,
}

/// What the user means the table to be, and what has happened to the disks since.
#[derive(Default)]
pub struct Nights {
    /// Each file with the hosts that have it.
    pub files: BTreeMap<String, (Rc<Content>, Vec<usize>)>,
    /// Of the attach that is running or has run last.
    pub day: Option<Day>,
    /// Whether a restart or a mended disk may have left a worker unable to show that it has the same one.
    pub may_doubt: bool,
    /// Whether one has since the last attach ended, perhaps after it had listed its files for the next.
    has_restarted: bool,
    has_failed: bool,
    /// How far the coordinators' clocks are ahead of the virtual one.
    pub days_passed: Duration,
    owners: usize,
    names: u32,
    /// Each owner's disk before the user's last changes.
    images: Vec<Image>,
    /// The disk that is to be put back after the attach.
    sound: Option<(usize, Image)>,
}

impl Scenario {
    pub fn draw_with_nights(seed: u64) -> Scenario {
        use FaultKind::*;
        let random = &mut StdRng::seed_from_u64(seed);
        let bases = (16 * (seed - NIGHT_SEEDS.start)..).map(Scenario::draw);
        let mut scenario =
            { bases }.find(|it| (4..8).contains(&it.initial_workers)).expect("it is endless");
        let Operation::Run(mut join, _) = scenario.clients[0].operations[2].clone() else {
            unreachable!("the first client makes two tables, and then joins them")
        };
        if let Work::Join(it) = &mut join.work {
            it.tables = Sides::from_fn(|_| TABLE.into());
        }
        join.stall_timeout = AMPLE_STALL_TIMEOUT;
        let (mut operations, keeper) =
            (vec![Operation::Night(Day::Ordinary)], scenario.initial_workers - 1);
        for night in 0..random.random_range(3..10) {
            let is_stopped = random.random();
            let faults = [Day::Rot, Day::Rollback { is_stopped }, Day::Swap { is_stopped }];
            let fault = [&faults[..], &[Day::BackupCopiedOver, Day::RollbackAndWrite]].concat();
            operations.push(Operation::Night(Day::Ordinary));
            match random.random_range(0..12) {
                0..6 => {
                    let fault = *fault.choose(random).expect("there are faults");
                    operations.extend([Day::Quiet, fault, Day::Quiet].map(Operation::Night));
                }
                6 | 7 => operations.push(Operation::PassTime(DAY * random.random_range(1..8))),
                8 => operations.push(Operation::Drop(TABLE.into())),
                9 => {
                    let request =
                        JobRequest { name: format!("join-{night}"), replace: true, ..join.clone() };
                    operations.push(Operation::Abandon(request, Vec::new()));
                }
                _ => {}
            }
        }
        operations.push(Operation::Night(Day::Quiet));
        let start = Trigger { after: Milestone::Start, delay: Duration::from_secs(2) };
        (scenario.clients, scenario.inputs, scenario.faults) =
            (vec![Client::new(start, operations)], Vec::new(), Vec::new());
        let trigger = |random: &mut StdRng| Trigger {
            after: Milestone::Logged(random.random_range(5..120)),
            delay: Duration::from_millis(random.random_range(0..100)),
        };
        if random.random_ratio(1, 5) {
            let retire = Operation::Retire(keeper, DataLoss::Refused);
            scenario.clients.push(Client::new(trigger(random), [retire]));
        }
        let kinds = [
            Kill,
            PowerLoss,
            PowerLossEverywhere,
            Pause,
            SessionReset,
            EmptyDisk,
            DiskFull,
            LeaderKilled,
            LeaderCutOff,
        ];
        for _ in 0..random.random_range(0..5) {
            let kind = *kinds.choose(random).expect("there are kinds");
            let host = if kind == EmptyDisk { keeper } else { random.random_range(0..=keeper) };
            let (trigger, lasts) =
                (trigger(random), Some(Duration::from_millis(random.random_range(0..8000))));
            scenario.faults.push(InjectedFault { kind, host, other: host, trigger, lasts });
        }
        scenario
    }
}

/// Mends the last day's disk, lets this day pass, and returns its attach. If the last one has failed with every
/// disk sound, the user vouches for them.
pub fn begin(world: &mut World, day: Day) -> JobRequest {
    let (owners, mut accepted_deletions) = (world.nights.owners, Vec::new());
    if let Some((host, image)) = world.nights.sound.take() {
        change_disk(world, host, |disk, _| disk.roll_back(&image));
        world.nights.may_doubt = true;
    } else if world.nights.has_failed {
        accepted_deletions.extend((0..owners).map(address));
    }
    trace!(world.env, "DAY {day:?}");
    (world.nights.day, world.nights.has_failed) = (Some(day), false);
    match day {
        Day::Quiet => {}
        Day::Ordinary => {
            world.nights.images =
                world.hosts[..owners].iter().map(|it| it.hardware.disk.image()).collect();
            (0..world.env.random.random_range(1..6)).for_each(|_| act(world));
            // The guide lets a disk be doubted on which every file is new.
            world.nights.may_doubt |=
                world.nights.images.iter().zip(&world.hosts).any(|(image, host)| {
                    let mut files = host.hardware.disk.inputs.values();
                    let is_old = |it: &File| {
                        image.files.values().any(|old| old.times.born_at == it.times.born_at)
                    };
                    !image.files.is_empty() && files.len() > 0 && !files.any(is_old)
                });
        }
        _ => strike(world, day),
    }
    let options =
        AttachOptions { replicates: true, accepted_deletions, ..AttachOptions::default() };
    let (name, work) = (
        format!("night-{}", world.nights.next_name()),
        Work::Attach { folder: FOLDER.into(), options },
    );
    JobRequest { replace: true, ..JobRequest::new(name, TABLE.into(), AMPLE_STALL_TIMEOUT, work) }
}

/// A leader reads its wall clock only as its term begins.
pub fn pass_time(world: &mut World, time: Duration) {
    world.nights.days_passed += time;
    inject(world, FaultKind::LeaderKilled, 0);
}

impl Nights {
    /// The first so many hosts get the user's files.
    pub fn of(owners: usize) -> Nights {
        Nights { owners, ..Nights::default() }
    }

    /// Returns whether the day is to come again.
    pub fn end(&mut self, has_committed: bool) -> bool {
        self.has_failed = !has_committed;
        self.may_doubt = self.may_doubt && !has_committed || self.has_restarted;
        self.has_restarted = false;
        self.has_failed && self.day == Some(Day::Quiet)
    }

    pub fn note_restart(&mut self) {
        (self.may_doubt, self.has_restarted) = (true, true);
    }

    fn next_name(&mut self) -> u32 {
        self.names += 1;
        self.names
    }
}

fn act(world: &mut World) {
    let World { nights, env, .. } = world;
    let (owners, new_path) = (nights.owners, format!("{FOLDER}{}", nights.next_name()));
    let chosen = nights.files.iter().choose(&mut env.random).filter(|_| nights.files.len() > 2);
    let Some((path, (old, hosts))) = chosen.map(|(path, it)| (path.clone(), it.clone())) else {
        return add(world, new_path);
    };
    let (kind, heir) = (env.random.random_range(0..8), env.random.random_range(0..owners));
    let new = match env.random.random() {
        true => with_other_bytes(&old, env.random.random()),
        false => content(&mut env.random),
    };
    trace!(env, "USER {kind} on {path} at {hosts:?}");
    let change = |world: &mut World, change: &dyn Fn(&mut Disk, Duration)| {
        hosts.iter().for_each(|&host| change_disk(world, host, change));
    };
    match kind {
        0 | 1 => {
            change(world, &|disk, now| _ = disk.delete(&path, now));
            world.nights.files.remove(&path);
        }
        2 | 3 => {
            // With its old size and an old time on another worker, it looks like rot that was moved there.
            let is_moved =
                hosts.iter().any(|&it| !world.nights.images[it].files.contains_key(&path));
            world.nights.may_doubt |= kind == 3 && is_moved;
            change(world, &|disk, now| match kind {
                2 => disk.overwrite(&path, new.clone(), now),
                // It was staged long ago.
                _ => disk.create(&path, new.clone(), now).times.modified_at = 0,
            });
            world.nights.files.insert(path, (new, hosts));
        }
        4 => {
            change(world, &|disk, now| disk.rename(&path, &new_path, now));
            world.nights.files.remove(&path);
            world.nights.files.insert(new_path, (old, hosts));
        }
        5 => {
            change(world, &|disk, now| _ = disk.delete(&path, now));
            change_disk(world, heir, |disk, now| _ = disk.create(&path, old.clone(), now));
            world.nights.files.insert(path, (old, vec![heir]));
        }
        6 => change(world, &|disk, now| disk.change_mode(&path, now)),
        _ => add(world, new_path),
    }
}

fn add(world: &mut World, path: String) {
    let random = &mut world.env.random;
    let (content, copies) = (content(random), if random.random_ratio(1, 6) { 2 } else { 1 });
    let hosts = (0..world.nights.owners).choose_multiple(random, copies);
    for &host in &hosts {
        change_disk(world, host, |disk, now| _ = disk.create(&path, content.clone(), now));
    }
    world.nights.files.insert(path, (content, hosts));
}

fn strike(world: &mut World, day: Day) {
    let random = &mut world.env.random;
    let (path, (sound, hosts)) =
        world.nights.files.iter().choose(random).expect("the user keeps some");
    let (path, host, rotten) = (path.clone(), hosts[0], with_other_bytes(sound, random.random()));
    let (image, form) = (world.nights.images[host].clone(), random.random_range(0..3));
    let (new, new_path) = (content(random), format!("{FOLDER}{}", world.nights.next_name()));
    world.nights.sound = Some((host, world.hosts[host].hardware.disk.image()));
    world.env.count(format!("path: a disk suffered {}", crate::env::variant(&day)));
    if let Day::Rollback { is_stopped: true } | Day::Swap { is_stopped: true } = day {
        inject(world, FaultKind::Kill, host);
    }
    change_disk(world, host, |disk, now| match day {
        Day::Rot => {
            disk.inputs.get_mut(&path).expect("the user has it here").content = rotten;
            match form {
                0 => disk.change_mode(&path, now),
                1 => disk.rename(&path, &new_path, now),
                _ => {}
            }
        }
        Day::Rollback { .. } => disk.roll_back(&image),
        Day::Swap { .. } => disk.swap_for_copy_of(&image, now),
        Day::BackupCopiedOver => disk.overwrite(&path, rotten, now),
        Day::RollbackAndWrite => {
            disk.roll_back(&image);
            disk.create(&new_path, new, now);
        }
        Day::Ordinary | Day::Quiet => unreachable!("it is no fault"),
    });
}

fn change_disk(world: &mut World, host: usize, change: impl FnOnce(&mut Disk, Duration)) {
    let (disk, now) = (&mut world.hosts[host].hardware.disk, world.env.now);
    world.env.history.inputs_seen_at.extend(
        disk.inputs.iter().map(|(path, it)| ((host, path.clone(), it.content.stats.checksum), now)),
    );
    change(disk, now);
    world.env.history.record_disturbance(now);
}

fn inject(world: &mut World, kind: FaultKind, host: usize) {
    let trigger = Trigger { after: Milestone::Start, delay: Duration::ZERO };
    let lasts = Some(Duration::from_millis(500));
    world.pending_faults.push(InjectedFault { kind, host, other: host, trigger, lasts });
}

fn content(random: &mut StdRng) -> Rc<Content> {
    let stats = data::stats(random.random_range(KIB..100 * KIB), random.random());
    Rc::new(Content { stats, skew: Default::default(), origin: None })
}

fn with_other_bytes(content: &Content, checksum: u64) -> Rc<Content> {
    let stats =
        lazyjoin_model::FileStats { checksum: lazyjoin_model::Checksum(checksum), ..content.stats };
    Rc::new(Content { stats, skew: Default::default(), origin: None })
}
