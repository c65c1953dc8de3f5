//! Three real coordinators on loopback, and what the operating system says that they used.

use std::fs::{self, File};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Mutex, MutexGuard};

use anyhow::Result;
use lazyjoin_model::Address;
use lazyjoin_testbed::Process;

const SEATS: usize = 3;

pub struct Coordinators {
    binary: PathBuf,
    folder: PathBuf,
    keys: PathBuf,
    addresses: Vec<Address>,
    running: Mutex<Running>,
}

#[derive(Default)]
struct Running {
    processes: Vec<(Address, Process)>,
    /// Of those that were killed.
    cpu_seconds: f64,
    peak_memory_bytes: u64,
}

impl Coordinators {
    pub fn start(binary: PathBuf, folder: &Path, keys: &Path) -> Result<Coordinators> {
        let free = (0..SEATS).map(|_| TcpListener::bind("127.0.0.1:0"));
        let free = free.collect::<Result<Vec<_>, _>>()?;
        let addresses = free.into_iter().map(|it| Ok(Address(it.local_addr()?.to_string())));
        let addresses = addresses.collect::<Result<_>>()?;
        let (folder, keys, running) = (folder.into(), keys.into(), Mutex::default());
        let coordinators = Coordinators { binary, folder, keys, addresses, running };
        coordinators.addresses.iter().try_for_each(|address| coordinators.restart(address))?;
        Ok(coordinators)
    }

    pub fn addresses(&self) -> Vec<Address> {
        self.addresses.clone()
    }

    pub fn restart(&self, address: &Address) -> Result<()> {
        let peers = Vec::from_iter(self.addresses.iter().map(Address::to_string)).join(",");
        let log = self.folder.join(format!("{address}.log"));
        let mut command = Command::new(&self.binary);
        command.args(["coordinator", "--listen", &address.0, "--peers", &peers]);
        command.arg("--data").arg(self.data(address)).arg("--keys").arg(&self.keys);
        command.stderr(File::options().create(true).append(true).open(log)?);
        let process = Process::spawn(command)?;
        self.running().processes.push((address.clone(), process));
        Ok(())
    }

    pub fn kill(&self, address: &Address) {
        let running = &mut *self.running();
        for (_, mut process) in running.processes.extract_if(.., |(at, _)| at == address) {
            let usage = process.usage();
            running.cpu_seconds += usage.cpu_seconds;
            running.peak_memory_bytes = running.peak_memory_bytes.max(usage.peak_memory_bytes);
        }
    }

    pub fn cpu_seconds(&self) -> f64 {
        let running = &mut *self.running();
        let living = running.processes.iter_mut().map(|(_, it)| it.usage().cpu_seconds);
        running.cpu_seconds + living.sum::<f64>()
    }

    pub fn peak_memory_bytes(&self) -> u64 {
        let running = &mut *self.running();
        let living = running.processes.iter_mut().map(|(_, it)| it.usage().peak_memory_bytes);
        living.fold(running.peak_memory_bytes, u64::max)
    }

    /// Of the largest `--data`.
    pub fn disk_bytes(&self) -> Result<u64> {
        self.addresses.iter().try_fold(0, |largest: u64, address| {
            let files = fs::read_dir(self.data(address))?;
            let bytes = files.map(|file| Ok(file?.metadata()?.len())).sum::<Result<u64>>()?;
            Ok(largest.max(bytes))
        })
    }

    fn data(&self, address: &Address) -> PathBuf {
        self.folder.join(&address.0)
    }

    fn running(&self) -> MutexGuard<'_, Running> {
        self.running.lock().expect("not poisoned")
    }
}
