//! Advances the transfers of all simulated workers by one step.
//!
//! All that can advance share the links, the racks' uplinks and the disks fairly.

use super::Process;
use super::transfers::{COPIES_IN_FLIGHT, Transfer, TransferError};
use crate::env::STEP;
use crate::host::{Hardware, Host};
use crate::network::{Demand, share};
use crate::world::World;

/// The resources of one host, which lie one host after another in the `room` of [`share`]. A rack's
/// uplink lies with the first of its hosts.
#[derive(Clone, Copy)]
enum Resource {
    Inbound,
    Outbound,
    Disk,
    UplinkIn,
    UplinkOut,
}

impl Resource {
    const COUNT: usize = 5;

    fn of(self, host: usize) -> usize {
        host * Resource::COUNT + self as usize
    }
}

pub fn step(world: &mut World) {
    let (mut demands, mut owners) = (Vec::new(), Vec::new());
    for to in 0..world.hosts.len() {
        let Host { hardware, process: Some(process) } = &mut world.hosts[to] else { continue };
        if hardware.condition.is_paused {
            continue;
        }
        // A sender is asked for its rows while this list is borrowed, and may be the same host.
        let (mut open, mut turns) = (
            std::mem::take(&mut process.transfers.open),
            [0..COPIES_IN_FLIGHT, 0..COPIES_IN_FLIGHT],
        );
        for (at, transfer) in open.iter_mut().enumerate() {
            if !transfer.is_copy() || turns[usize::from(transfer.is_urgent)].next().is_some() {
                demands.extend(demand(world, to, transfer).inspect(|_| owners.push((to, at))));
            }
        }
        process_at(world, to).transfers.open = open;
    }
    let mut carried = vec![0.0; world.hosts.len() * Resource::COUNT];
    let mut is_wanted = vec![false; carried.len()];
    demands.iter().flat_map(|it| &it.resources).for_each(|&resource| is_wanted[resource] = true);
    if !demands.is_empty() {
        let granted = share(&demands, world.hosts.iter().flat_map(room_bytes).collect());
        for (((to, at), demand), bytes) in owners.into_iter().zip(demands).zip(granted) {
            process_at(world, to).transfers.receive(at, bytes, bytes == demand.wanted_bytes);
            demand.resources.into_iter().for_each(|resource| carried[resource] += bytes);
        }
    }
    for (number, Host { hardware, process }) in world.hosts.iter_mut().enumerate() {
        if let Some(process) = process {
            process.meter.has_transfers = is_wanted[Resource::Disk.of(number)];
            process.meter.end_step(carried[Resource::Disk.of(number)], hardware);
        }
    }
}

/// What each of the host's resources can carry in this step.
fn room_bytes(Host { hardware, process }: &Host) -> [f64; Resource::COUNT] {
    let Hardware { spec, condition, .. } = hardware;
    let [link, uplink] = [spec.link_bytes_per_second, spec.uplink_bytes_per_second]
        .map(|it| it * STEP.as_secs_f64());
    let disk = process.as_ref().map_or(0.0, |process| process.meter.disk_room_bytes(hardware));
    let [inbound, outbound] =
        [condition.inbound_loss, condition.outbound_loss].map(|loss| link * (1.0 - loss));
    [inbound, outbound, disk, uplink, uplink]
}

/// What a transfer to host `to` wants in this step. One that cannot advance wants nothing, and may
/// be ended here.
fn demand(world: &mut World, to: usize, transfer: &mut Transfer) -> Option<Demand> {
    let now = world.env.now;
    let receiver = process_at(world, to);
    let Some(&from) = receiver.roster.get(&transfer.peer) else {
        transfer.end = Some(Err(TransferError::Broken));
        return None;
    };
    if from != to {
        receiver.transfers.note_waiting(transfer.peer, receiver.last_heartbeat_at, now);
    }
    let failures = receiver.transfers.pulling.failures(transfer.peer);
    let (ours, theirs) =
        (&world.hosts[to].hardware.condition, &world.hosts[from].hardware.condition);
    let is_cut = ours.is_unreachable()
        || theirs.is_unreachable()
        || theirs.is_port_cut
        || theirs.cut_from.contains(&to);
    let wanted = match is_cut && from != to {
        true => Ok(None),
        false => transfer.ask(&mut world.hosts[from], &mut world.env),
    };
    match wanted {
        Ok(Some(_)) if from == to => transfer.end = Some(Ok(())),
        Ok(Some(wanted_bytes)) => {
            return Some(Demand { resources: path(world, from, to), wanted_bytes });
        }
        Ok(None) => transfer.note_silence(failures),
        Err(error) => transfer.end = Some(Err(error)),
    }
    None
}

/// The resources that a transfer between two hosts loads. A host that names no rack has no uplink.
fn path(world: &World, from: usize, to: usize) -> Vec<usize> {
    let rack = |host: usize| world.hosts[host].hardware.spec.site.rack.as_ref();
    let uplink = |way: Resource, host| {
        let own = rack(host).filter(|_| rack(from) != rack(to))?;
        (0..=host).find(|&other| rack(other) == Some(own)).map(|first| way.of(first))
    };
    let links = [Resource::Inbound.of(to), Resource::Outbound.of(from)];
    let disks = [to, from].map(|host| Resource::Disk.of(host));
    let uplinks = [uplink(Resource::UplinkIn, to), uplink(Resource::UplinkOut, from)];
    links.into_iter().chain(disks).chain(uplinks.into_iter().flatten()).collect()
}

fn process_at(world: &mut World, host: usize) -> &mut Process {
    world.hosts[host].process.as_mut().expect("only a process has transfers")
}
