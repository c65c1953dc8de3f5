//! Follows one listing of `--input`, and compares the disks on its way with those that earlier attaches met.
//!
//! A disk that is not mounted leaves a folder that looks like any other, and that may even have been written to.
//! Only paths that the listing passes are looked at, since any other may hang. All calls block.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use lazyjoin_model::{MOUNTED_DISKS_MAX, MountedDisk};
use lazyjoin_protocol::session::DiskReport;
use lazyjoin_rows::Glob;

use crate::input::Input;
use crate::place::{MountId, Place};

pub struct DiskCheck<'a> {
    input: &'a Input,
    /// The folder or glob that is being listed.
    attached: &'a str,
    root: Option<PathBuf>,
    state: RefCell<State>,
}

#[derive(Default)]
struct State {
    /// The earlier disks that the listing has not come to.
    unmet: Vec<MountedDisk>,
    mounts: BTreeSet<MountId>,
    report: DiskReport,
}

impl<'a> DiskCheck<'a> {
    pub fn new(input: &'a Input, attached: &'a str, earlier: Vec<MountedDisk>) -> DiskCheck<'a> {
        let state = State { unmet: earlier, ..State::default() }.into();
        DiskCheck { input, attached, root: input.real_path("").ok(), state }
    }

    /// A folder that cannot be looked at fails the listing itself.
    pub fn enter(&self, folder: &str) {
        let (Some(root), Ok(real)) = (&self.root, self.input.real_path(folder)) else { return };
        let depth = Path::new(folder).iter().count();
        let Ok(folder) = real.strip_prefix(root) else { return };
        let State { unmet, mounts, report } = &mut *self.state.borrow_mut();
        if mounts.len() < MOUNTED_DISKS_MAX
            && Place::of(&real).is_ok_and(|it| mounts.insert(it.mount))
        {
            for disk in folder.ancestors().filter_map(|it| disk_at(root, it)) {
                if !report.mounted.contains(&disk) {
                    report.mounted.push(disk);
                }
            }
        }
        // Some programs remove a mount point when they unmount it, and a new container lacks the folders above it too.
        let is_removed = |path: &Path| {
            let below =
                path.strip_prefix(folder).ok().filter(|it| may_select(self.attached, depth, it));
            let next = below.and_then(|it| it.iter().next());
            let about = next.map(|name| real.join(name).symlink_metadata());
            about.is_some_and(|it| it.is_err_and(|it| it.kind() == ErrorKind::NotFound))
        };
        let is_met =
            |it: &mut MountedDisk| folder.starts_with(&it.path) || is_removed(it.path.as_ref());
        let is_gone = |it: &MountedDisk| {
            let is_there = |point: &Path| Place::of(point).is_ok_and(|now| now.identity == it.root);
            !mount_points(root, it.path.as_ref()).iter().any(|point| is_there(point))
        };
        report.gone.extend(unmet.extract_if(.., is_met).filter(is_gone));
    }

    pub fn finish(self) -> DiskReport {
        self.state.into_inner().report
    }
}

/// Whether the listing would have gone down this path, from a folder that it has entered at this depth.
fn may_select(attached: &str, depth: usize, below: &Path) -> bool {
    let names = attached.split('/').filter(|name| !["", "."].contains(name));
    let literal = names.take_while(|name| Glob::split(name).is_none());
    literal.skip(depth).zip(below).all(|(name, own)| own == name)
}

/// Where the disk that brings this folder may be mounted, the nearest first. That of `--input` may be above it.
fn mount_points(root: &Path, folder: &Path) -> Vec<PathBuf> {
    match folder.as_os_str().is_empty() {
        true => root.ancestors().map(Path::to_owned).collect(),
        false => vec![root.join(folder)],
    }
}

/// The root file system is none, since it cannot be missing, and each container has a new one.
fn disk_at(root: &Path, folder: &Path) -> Option<MountedDisk> {
    mount_points(root, folder).iter().find_map(|point| {
        let (own, above) = (Place::of(point).ok()?, Place::of(point.parent()?).ok()?);
        let disk = MountedDisk { path: folder.to_str()?.into(), root: own.identity };
        (!own.mount.is_same_mount(above.mount)).then_some(disk)
    })
}
