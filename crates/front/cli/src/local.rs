//! `lazyjoin local`: a whole cluster as child processes on loopback, which never outlive it.
//!
//! Its folder holds the keys, the list of addresses, and each node's data and log. Starting again
//! in the same folder brings back the same cluster.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use futures::future::{join_all, select_all};
use lazyjoin_client::{Client, Error};
use lazyjoin_gateway::Authority;
use lazyjoin_model::{Address, WorkerState};
use lazyjoin_wire::{Role, Security, Token};
use lazyjoin_worker::{MEMBERS_FILE_NAME, WorkerError};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use crate::args::LocalArgs;
use crate::cluster::Cluster;
use crate::node::WorkerResources;
use crate::outcome::{CliError, CliResult, Exit, Report};
use crate::{children, console, process};

const COORDINATORS: usize = 3;
/// The lines of `addresses` at which the coordinators serve the page.
const PAGES: std::ops::Range<usize> = COORDINATORS..2 * COORDINATORS;
/// Below the ports that the kernel gives to outgoing connections, so that none takes one first.
const PORTS: std::ops::Range<u16> = 20_000..32_000;
pub const START_TIME: Duration = Duration::from_secs(120);
const STOP_TIME: Duration = Duration::from_secs(5);
const STATUS_INTERVAL: Duration = Duration::from_millis(50);
/// The extension of a retired worker's folder.
const RETIRED: &str = "retired";

pub fn run(args: &LocalArgs, cluster: &Cluster) -> CliResult {
    if let Some(input) = args.input.as_ref().filter(|input| !input.is_dir()) {
        return Err(CliError::bad_input(format!("--input {} is not a folder", input.display())));
    }
    let mut temporary = None;
    let folder = match &args.data {
        Some(data) => std::path::absolute(data),
        None => tempfile::Builder::new()
            .prefix("lazyjoin-local-")
            .tempdir()
            .map(|made| temporary.insert(made).path().to_owned()),
    };
    let folder =
        folder.map_err(|error| CliError::bad_input(format!("no folder for --data: {error}")))?;
    let _lock = lock(&folder)?;
    lazyjoin_wire::raise_descriptor_limit();

    process::run(1, async |signal| {
        loop {
            let mut layout =
                Layout::prepare(folder.clone(), args.workers.into(), cluster.insecure)?;
            if args.s3 {
                let resources = WorkerResources::of(args.resources, layout.workers.len());
                crate::s3::check_servable(resources.memory_bytes, cluster)?;
                layout.add_gateways()?;
            }
            let mut nodes = Vec::new();
            let ending = signal.run_until_cancelled(serve(&layout, args, &mut nodes)).await;
            join_all(nodes.iter_mut().map(Node::stop)).await;
            match ending {
                None => return Ok(Report::stopped()),
                Some(Ending::Failed(error)) => return Err(error),
                Some(Ending::Retired(worker)) => set_aside(&folder.join(worker))?,
            }
        }
    })
}

/// Why the nodes are stopped, if no signal has asked for that.
enum Ending {
    Failed(CliError),
    /// This worker was retired in an earlier run, so the cluster starts again without it.
    Retired(String),
}

/// Nothing is deleted, since a worker that was retired by force may have the last copy of a file.
fn set_aside(data: &Path) -> CliResult<()> {
    let aside = data.with_extension(RETIRED);
    fs::rename(data, &aside).map_err(|error| unusable(data, &error))?;
    console::stderr(format_args!(
        "{} is left of a retired worker, and is not used",
        aside.display()
    ));
    Ok(())
}

/// The numbers of the workers to start: all that may hold tables, and new ones until there are `count`.
fn worker_numbers(folder: &Path, count: usize) -> io::Result<BTreeSet<usize>> {
    let mut numbers = BTreeSet::new();
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        let number = name.to_str().and_then(|it| it.strip_prefix("worker-")?.parse::<u16>().ok());
        numbers.extend(number.map(usize::from));
    }
    let mut unretired = (0..).filter(|it| !folder.join(format!("worker-{it}.{RETIRED}")).exists());
    while numbers.len() < count {
        numbers.extend(unretired.next());
    }
    Ok(numbers)
}

/// Locks the folder. A second cluster in it would have the same addresses, and would mistake the
/// first cluster's nodes for its own.
fn lock(folder: &Path) -> CliResult<File> {
    // It is never written, in case a file of that name was there already.
    let open = |()| File::options().create(true).append(true).open(folder.join("lock"));
    let file = fs::create_dir_all(folder).and_then(open);
    let file = file.map_err(|error| unusable(folder, &error))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::Error(error)) => Err(unusable(folder, &error)),
        Err(TryLockError::WouldBlock) => Err(CliError::failed(format!(
            "the cluster did not start: another one is running in {}",
            folder.display()
        ))),
    }
}

fn unusable(folder: &Path, error: &io::Error) -> CliError {
    CliError::failed(format!("cannot use {}: {error}", folder.display()))
}

/// Returns only if the cluster cannot start, or once all of its nodes have ended.
async fn serve(layout: &Layout, args: &LocalArgs, nodes: &mut Vec<Node>) -> Ending {
    if let Err(error) = layout.start(args, nodes) {
        return Ending::Failed(CliError::failed(format!("cannot start a node: {error}")));
    }
    let ready = tokio::select! {
        ready = timeout(START_TIME, layout.wait_until_ready()) => ready,
        (node, status) = next_to_end(nodes) => {
            let reason = why_it_ended(&fs::read_to_string(&node.log).unwrap_or_default(), &status);
            if reason == WorkerError::Retired.to_string() {
                return Ending::Retired(node.name);
            }
            let message = format!("{} did not start: {reason}", node.name);
            return Ending::Failed(match status.ok().and_then(|status| status.code()) {
                Some(code) if code == Exit::BadInput as i32 => CliError::bad_input(message),
                _ => CliError::failed(message),
            });
        }
    };
    let late = |_| Err(CliError::failed("some nodes did not come up; see their logs in --data"));
    match ready.unwrap_or_else(late) {
        Ok(()) => layout.announce(nodes),
        Err(error) => return Ending::Failed(error),
    }
    // Users kill nodes to see the cluster recover, so the other nodes carry on.
    while !nodes.is_empty() {
        let (node, _) = next_to_end(nodes).await;
        console::stderr(format_args!("{} has ended; its log is {}", node.name, node.log.display()));
    }
    Ending::Failed(CliError::failed("every node has ended"))
}

/// A node that a signal has ended has printed no error, and its log may have one from an earlier run.
fn why_it_ended(log: &str, status: &io::Result<ExitStatus>) -> String {
    let error = log.lines().rev().find_map(|line| line.strip_prefix("error: "));
    match (status, error) {
        (Ok(status), Some(error)) if status.code().is_some_and(|code| code != 0) => error.into(),
        (Ok(status), _) => format!("it ended with {status}"),
        (Err(error), _) => error.to_string(),
    }
}

async fn next_to_end(nodes: &mut Vec<Node>) -> (Node, io::Result<ExitStatus>) {
    let waits = nodes.iter_mut().map(|node| Box::pin(node.child.wait()));
    let (status, index, rest) = select_all(waits).await;
    drop(rest);
    (nodes.remove(index), status)
}

/// The folder, keys and addresses of the local cluster.
struct Layout {
    folder: PathBuf,
    keys: Option<PathBuf>,
    coordinators: Vec<Address>,
    /// Each with its number.
    workers: Vec<(usize, Address)>,
    /// Where each coordinator serves the page.
    pages: Vec<Address>,
    /// Where each worker serves S3, if they do.
    gateways: Vec<Address>,
    /// See [`addresses`].
    _claims: Vec<UdpSocket>,
}

impl Layout {
    fn prepare(folder: PathBuf, workers: usize, insecure: bool) -> CliResult<Layout> {
        let numbers =
            worker_numbers(&folder, workers).map_err(|error| unusable(&folder, &error))?;
        let workers = numbers.last().map_or(0, |last| last + 1);
        let (count, start) = (2 * COORDINATORS + workers, rand::random_range(PORTS));
        let (mut coordinators, _claims) =
            addresses(&folder, count, start).map_err(|error| unusable(&folder, &error))?;
        let workers = coordinators.split_off(2 * COORDINATORS);
        let workers = numbers.into_iter().map(|it| (it, workers[it].clone())).collect();
        let pages = coordinators.split_off(COORDINATORS);
        let keys = (!insecure).then(|| folder.join("keys"));
        if let Some(keys) = keys.as_ref().filter(|keys| !keys.exists()) {
            lazyjoin_wire::keygen(keys)?;
        }
        Ok(Layout { folder, keys, coordinators, workers, pages, gateways: Vec::new(), _claims })
    }

    fn add_gateways(&mut self) -> CliResult<()> {
        self.keys.as_deref().map(Authority::read_or_create).transpose()?;
        let (file, count) = (self.folder.join("s3-addresses"), self.workers.len());
        let found = addresses_in(&file, 0..count, count, rand::random_range(PORTS));
        let (gateways, claims) = found.map_err(|error| unusable(&self.folder, &error))?;
        self.gateways = gateways;
        self._claims.extend(claims);
        Ok(())
    }

    fn start(&self, args: &LocalArgs, nodes: &mut Vec<Node>) -> io::Result<()> {
        for (index, address) in self.coordinators.iter().enumerate() {
            let http = format!("--http={}", self.pages[index]).into();
            nodes.push(self.spawn("coordinator", index, address, &[http])?);
        }
        let resources = WorkerResources::of(args.resources, self.workers.len());
        let mut flags: Vec<OsString> = vec![
            format!("--memory={}", resources.memory_bytes).into(),
            format!("--threads={}", resources.threads).into(),
        ];
        flags.extend(resources.scratch_bytes.map(|bytes| format!("--scratch={bytes}").into()));
        flags.extend(args.input.iter().flat_map(|input| ["--input".into(), input.into()]));
        flags.extend(args.shared.iter().flat_map(|folder| ["--shared".into(), folder.into()]));
        for (at, (index, address)) in self.workers.iter().enumerate() {
            let gateway = self.gateways.get(at).map(|it| format!("--s3-listen={it}").into());
            let flags = Vec::from_iter(flags.iter().cloned().chain(gateway));
            nodes.push(self.spawn("worker", *index, address, &flags)?);
        }
        Ok(())
    }

    fn spawn(
        &self,
        kind: &str,
        index: usize,
        address: &Address,
        flags: &[OsString],
    ) -> io::Result<Node> {
        let name = format!("{kind}-{index}");
        let log = self.folder.join(format!("{name}.log"));
        let mut command = Command::new(std::env::current_exe()?);
        command.args([kind, "--listen", &address.0, "--coordinators", &self.coordinator_list()]);
        command.arg("--data").arg(self.folder.join(&name)).args(flags);
        match &self.keys {
            Some(keys) => command.arg("--keys").arg(keys),
            None => command.arg("--insecure"),
        };
        command.stdin(Stdio::null()).stdout(Stdio::null());
        command.stderr(File::options().create(true).append(true).open(&log)?);
        Ok(Node { name, address: address.clone(), log, child: children::spawn(&mut command)? })
    }

    async fn wait_until_ready(&self) -> CliResult<()> {
        let security = match &self.keys {
            Some(keys) => Security::load(keys, Role::Node)?,
            None => Security::insecure(),
        };
        let client = Client::new(self.coordinators.clone(), security);
        // `init` refuses to replace a lost catalog only if some worker has started in time to object.
        if !self.has_been_formed() {
            client.init(START_TIME).await?;
        }
        loop {
            match client.status().await {
                Ok(_) => return wait_for_workers(&client, self.workers.len()).await,
                // That cure needs the nodes to run.
                Err(error) if error.to_string().contains("`lazyjoin recover`") => {
                    console::stderr(format_args!("warning: {error}"));
                    return Ok(());
                }
                Err(Error::NoLeader { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    fn has_been_formed(&self) -> bool {
        let data = |(number, _): &(usize, _)| self.folder.join(format!("worker-{number}"));
        self.workers.iter().any(|it| data(it).join(MEMBERS_FILE_NAME).exists())
    }

    fn announce(&self, nodes: &[Node]) {
        let rows = nodes.iter().map(|node| {
            let pid = node.child.id().unwrap_or_default();
            [node.name.clone(), node.address.to_string(), pid.to_string()]
        });
        console::stderr(console::table(["node", "address", "pid"], 2, rows));
        let token = self.keys.as_ref().and_then(|keys| Token::load(keys).ok());
        let token = token.map_or(String::new(), |token| format!("#token={}", token.reveal()));
        console::stderr(format_args!("Watch its joins at http://{}/{token}", self.pages[0]));
        if let Some(gateway) = self.gateways.first() {
            console::stderr(format_args!(
                "Its tables are served at https://{gateway}; `lazyjoin keys s3 NAME` makes credentials."
            ));
        }
        console::stderr(format_args!(
            "The cluster is up until Ctrl-C, with its data and logs in {}.\n\
             To use it from another shell{}:",
            self.folder.display(),
            if self.keys.is_none() { ", pass --insecure and" } else { "" },
        ));
        let mut lines = format!("export LAZYJOIN_COORDINATORS={}", self.coordinator_list());
        if let Some(keys) = &self.keys {
            lines += &format!("\nexport LAZYJOIN_KEYS={}", quoted(&keys.to_string_lossy()));
        }
        console::stdout(lines);
    }

    fn coordinator_list(&self) -> String {
        self.coordinators.iter().map(Address::to_string).collect::<Vec<_>>().join(",")
    }
}

pub async fn wait_for_workers(client: &Client, count: usize) -> CliResult<()> {
    // A worker in this process is there within a millisecond or two.
    let mut pause = Duration::from_millis(1);
    loop {
        let workers = client.status().await?.workers;
        let live =
            workers.iter().filter(|it| matches!(it.state, WorkerState::Up | WorkerState::Resting));
        if live.count() >= count {
            return Ok(());
        }
        sleep(pause).await;
        pause = STATUS_INTERVAL.min(2 * pause);
    }
}

/// A node is known by its address, so a cluster that starts again must have the same ones. Only a
/// page can move, so the pages stay on `localhost`, where tunnels look for them.
///
/// A port is free until its node listens, so another local cluster could choose it too. Each one
/// therefore holds the UDP ports of the same numbers as its claims, and skips those that are held.
fn addresses(
    folder: &Path,
    count: usize,
    start: u16,
) -> io::Result<(Vec<Address>, Vec<UdpSocket>)> {
    addresses_in(&folder.join("addresses"), PAGES, count, start)
}

/// The same for the list at `path`, whose `movable` lines are on `localhost`.
fn addresses_in(
    path: &Path,
    movable: std::ops::Range<usize>,
    count: usize,
    start: u16,
) -> io::Result<(Vec<Address>, Vec<UdpSocket>)> {
    let (folder, name) = path.parent().zip(path.file_name()).expect("it is in a folder");
    let recorded = if path.try_exists()? { fs::read_to_string(path)? } else { String::new() };
    let recorded = Result::<Vec<SocketAddr>, _>::from_iter(recorded.lines().map(str::parse))
        .map_err(|_| {
            io::Error::other(format!(
                "it has a file `{}` that lazyjoin did not write",
                name.display()
            ))
        })?;
    let own_host = recorded.first().map_or_else(new_host, SocketAddr::ip);
    let mut claims = Vec::from_iter(recorded.iter().filter_map(|it| UdpSocket::bind(it).ok()));
    let mut ports = (start..PORTS.end).chain(PORTS.start..start);
    let mut choose = |host: IpAddr| {
        for address in ports.by_ref().map(|port| SocketAddr::new(host, port)) {
            let claim = UdpSocket::bind(address);
            let is_claimed = claim.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::AddrInUse);
            if !recorded.contains(&address) && !is_claimed && TcpListener::bind(address).is_ok() {
                claims.extend(claim);
                return Ok(address);
            }
        }
        Err(io::Error::other("too few ports are free"))
    };
    let mut addresses = recorded.clone();
    for line in 0..count {
        match (recorded.get(line), movable.contains(&line)) {
            (Some(page), true) if TcpListener::bind(page).is_err() => {
                addresses[line] = choose(page.ip())?
            }
            (Some(_), _) => {}
            (None, true) => addresses.push(choose(Ipv4Addr::LOCALHOST.into())?),
            (None, false) => addresses.push(choose(own_host)?),
        }
    }
    if addresses != recorded {
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        addresses.iter().try_for_each(|address| writeln!(file, "{address}"))?;
        file.as_file().sync_all()?;
        file.persist(path)?;
    }
    Ok((addresses[..count].iter().map(|it| Address(it.to_string())).collect(), claims))
}

/// A stopped cluster can hold no port, so each has a loopback address that nobody else uses. Only Linux
/// has more than one.
fn new_host() -> IpAddr {
    match cfg!(target_os = "linux") {
        true => {
            [127, rand::random_range(1..255), rand::random(), rand::random_range(1..255)].into()
        }
        false => Ipv4Addr::LOCALHOST.into(),
    }
}

pub fn quoted(word: &str) -> String {
    match word.chars().all(|c| c.is_ascii_alphanumeric() || "/._-".contains(c)) {
        true => word.to_owned(),
        false => format!("'{}'", word.replace('\'', r"'\''")),
    }
}

struct Node {
    name: String,
    address: Address,
    log: PathBuf,
    child: Child,
}

impl Node {
    async fn stop(&mut self) {
        children::terminate(&self.child);
        if timeout(STOP_TIME, self.child.wait()).await.is_err() {
            self.child.kill().await.ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_did_not_start_is_reported_with_its_error_or_its_signal() {
        let status = |raw| Ok(std::os::unix::process::ExitStatusExt::from_raw(raw));
        let log = "error: the port is taken\nINFO a worker asks to join\n";
        assert_eq!(why_it_ended(log, &status(1 << 8)), "the port is taken");
        assert!(why_it_ended(log, &status(libc::SIGKILL)).contains("SIGKILL"));
    }

    #[test]
    fn clusters_that_start_together_get_different_ports() {
        let choose = || addresses(tempfile::tempdir().unwrap().path(), 8, PORTS.start).unwrap();
        let ((first, _claims), (second, _)) = (choose(), choose());
        assert!(first.iter().all(|it| !second.contains(it)), "{first:?} {second:?}");
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_stopped_cluster_keeps_its_nodes_addresses_though_a_new_one_has_chosen_the_same_ports() {
        let (stopped, new) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let listen = |folder: &Path| {
            let (mut all, _claims) = addresses(folder, 8, PORTS.start + 100).unwrap();
            let listeners = Vec::from_iter(all.iter().map(|it| TcpListener::bind(&it.0).unwrap()));
            all.drain(PAGES);
            (all, listeners)
        };
        let (nodes, _) = listen(stopped.path());
        let _running = listen(new.path());
        assert_eq!(listen(stopped.path()).0, nodes);
    }

    #[test]
    fn a_cluster_on_localhost_can_listen_though_another_program_has_a_nodes_port() {
        let (folder, other) =
            (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        fs::write(folder.path().join("addresses"), other.local_addr().unwrap().to_string())
            .unwrap();
        let (all, _claims) = addresses(folder.path(), 8, PORTS.start + 200).unwrap();
        lazyjoin_asserts::known_issue("Local ports", "it is taken", || {
            TcpListener::bind(&all[0].0).expect("it is taken");
        });
    }
}
