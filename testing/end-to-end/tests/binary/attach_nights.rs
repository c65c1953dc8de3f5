//! Random nights of a replicated table. Its user adds, moves, rewrites and deletes files, which needs no flag.
//! Its disks rot, roll back and are swapped, which changes no row.
#![cfg(target_os = "linux")]

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;

use lazyjoin_testbed::{Cluster, Node};
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::attach_custody::{decaying_cluster, marker};
use crate::harness::{Shell, contents, wait_until};
use crate::replicating::{ATTACH, managed_copies};
use crate::samples::{self, numbers};

const WORKERS: usize = 3;

#[derive(Clone, Copy, Debug)]
enum DiskFault {
    Rot,
    /// An image that lacks the latest file.
    Rollback,
    /// A backup that is older or incomplete, with the worker stopped or not.
    Swap {
        is_stopped: bool,
    },
}

struct Site {
    cluster: Cluster,
    shell: Shell,
    random: StdRng,
    /// Each file's worker, by the file's number.
    files: BTreeMap<u32, usize>,
    added: u32,
}

impl Site {
    fn folder(&self, worker: usize) -> PathBuf {
        self.cluster.input_dir(worker).join("scans")
    }

    fn path(&self, number: u32) -> PathBuf {
        self.folder(self.files[&number]).join(format!("{number:03}.parquet"))
    }

    fn any_file(&mut self) -> u32 {
        *self.files.keys().choose(&mut self.random).unwrap()
    }

    /// Every file has the same size.
    fn write(&mut self, number: u32) {
        let path = self.path(number);
        let values = (0..500).map(|_| self.random.random_range(1 << 61..1 << 62));
        samples::write(&path, [("v", numbers(values))]);
    }

    fn add(&mut self) -> u32 {
        self.added += 1;
        self.files.insert(self.added, self.random.random_range(0..WORKERS));
        self.write(self.added);
        self.added
    }

    fn act(&mut self) {
        let number = self.any_file();
        match self.random.random_range(0..4) {
            0 if self.files.len() > 3 => {
                fs::remove_file(self.path(number)).unwrap();
                self.files.remove(&number);
            }
            1 => self.write(number),
            2 => {
                let (from, worker) = (self.path(number), self.random.random_range(0..WORKERS));
                self.files.insert(number, worker);
                fs::create_dir_all(self.folder(worker)).unwrap();
                fs::rename(from, self.path(number)).unwrap();
            }
            _ => _ = self.add(),
        }
    }

    fn change_disk(&self, worker: usize, is_stopped: bool, change: impl FnOnce()) {
        if is_stopped {
            self.cluster.kill(Node::Worker(worker));
        }
        change();
        if is_stopped {
            self.cluster.start_node(Node::Worker(worker)).unwrap();
            self.cluster.wait_until_up().unwrap();
        }
    }

    fn written(&self) -> BTreeSet<Vec<u8>> {
        self.files.keys().map(|&it| fs::read(self.path(it)).unwrap()).collect()
    }

    #[track_caller]
    fn assert_table_has(&self, written: &BTreeSet<Vec<u8>>) {
        self.shell.ok("export scans exported");
        let exported = contents(&self.shell.path("exported"));
        assert!(exported.len() == written.len() && BTreeSet::from_iter(exported) == *written);
        fs::remove_dir_all(self.shell.path("exported")).unwrap();
    }

    /// The fault strikes after an attach, and is mended after the next, which may fail.
    fn suffer(&mut self, fault: DiskFault) {
        let latest = self.add();
        self.shell.ok(ATTACH);
        let (written, number, away) = (self.written(), self.any_file(), self.shell.path("away"));
        let attach = || {
            let outcome = self.shell.spawn(ATTACH).wait();
            println!("{fault:?}: {outcome:?}");
            self.assert_table_has(&written);
        };
        match fault {
            DiskFault::Rot => {
                let marker = marker("rotten", &self.path(number), &self.shell).unwrap();
                fs::create_dir(&marker).unwrap();
                attach();
                fs::remove_dir(marker).unwrap();
            }
            DiskFault::Rollback => {
                let (worker, path) = (self.files[&latest], self.path(latest));
                self.change_disk(worker, true, || fs::rename(&path, &away).unwrap());
                attach();
                self.change_disk(worker, true, || fs::rename(&away, &path).unwrap());
            }
            DiskFault::Swap { is_stopped } => {
                let (worker, path) = (self.files[&number], self.path(number));
                let folder = self.folder(worker);
                self.change_disk(worker, is_stopped, || {
                    fs::rename(&folder, &away).unwrap();
                    samples::write(&path, [("v", numbers(0..500))]);
                    fs::File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
                });
                attach();
                self.change_disk(worker, is_stopped, || {
                    fs::remove_dir_all(&folder).unwrap();
                    fs::rename(&away, &folder).unwrap();
                });
            }
        }
        self.shell.ok(ATTACH);
    }

    /// Whether the catalog names just those workers that have each file, and each has two.
    fn are_holders_true(&self) -> bool {
        let (cluster, segments) = (&self.cluster, self.shell.json("segments scans"));
        let managed = managed_copies(cluster, &self.shell);
        let mut files = self.files.iter().zip(segments["segments"].as_array().unwrap());
        files.all(|((&number, &owner), segment)| {
            let bytes = fs::read(self.path(number)).unwrap();
            let copies = managed.iter().filter(|it| fs::read(it).is_ok_and(|it| it == bytes));
            let has = |&worker: &Node| {
                worker == Node::Worker(owner)
                    || copies.clone().any(|it| it.starts_with(cluster.data_dir(worker)))
            };
            let on_disks = cluster.workers().filter(has).map(|it| cluster.address(it).to_string());
            let named = segment["holders"].as_array().unwrap().iter();
            let named = BTreeSet::from_iter(named.map(|it| it["address"].as_str().unwrap().into()));
            named.len() >= 2 && named == BTreeSet::from_iter(on_disks)
        })
    }
}

fn run_nights(seed: u64) {
    let ((cluster, shell), random) = (decaying_cluster(WORKERS), StdRng::seed_from_u64(seed));
    let mut site = Site { cluster, shell, random, files: BTreeMap::new(), added: 0 };
    (0..8).for_each(|_| _ = site.add());
    site.shell.ok(ATTACH);
    let swaps = [false, true].map(|is_stopped| DiskFault::Swap { is_stopped });
    let mut faults = [[DiskFault::Rot, DiskFault::Rollback], swaps].concat();
    faults.shuffle(&mut site.random);
    for fault in faults {
        for _night in 0..2 {
            (0..4).for_each(|_| site.act());
            site.shell.ok(ATTACH);
            site.assert_table_has(&site.written());
        }
        site.suffer(fault);
    }
    site.assert_table_has(&site.written());
    wait_until(|| site.are_holders_true());
}

#[test]
fn a_replicated_table_follows_its_user_and_not_its_disks() {
    for seed in 0..3 {
        println!("seed {seed}");
        run_nights(seed);
    }
}
