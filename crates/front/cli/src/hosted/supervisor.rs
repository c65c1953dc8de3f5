//! The process that a host starts. It makes the node's folder, keys and ports, keeps the node
//! running, and says when it is ready.
//!
//! A node that crashes is started again with the same address and data, as systemd would do, so no
//! host needs such logic. A node that ends before it was ever ready is not, since the cause is then
//! most likely its flags, unless it says that it was retired.

use std::io::{self, BufRead};
use std::net::ToSocketAddrs;
use std::os::unix::process::ExitStatusExt;
use std::pin::pin;
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use lazyjoin_client::{Client, Error};
use lazyjoin_model::{Address, DataLoss, WorkerState};
use lazyjoin_protocol::client::{Retirement, WorkerStatus};
use lazyjoin_wire::{Role, Security, Token};
use serde_json::{Value, json};
use tokio::net::{TcpSocket, TcpStream};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tracing::Level;

use super::janitor::TemporaryFolder;
use super::{HostedCoordinatorArgs, HostedNodeArgs, LAUNCH_VARIABLE, Launch, RETIRED_CODE};
use crate::outcome::{CliError, CliResult, Exit, Report};
use crate::{children, console, process};

const SECRET_BYTES_MAX: u64 = 4096;
/// The pause before a restart, and between two questions to the leader, doubles within these bounds.
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// How long a leaving worker waits for an answer before it checks that the coordinator's port is
/// still open, and how long that check may take.
const LEADER_WAIT: Duration = Duration::from_secs(3);
/// A host repeats a command whose coordinator was lost, and only the command can tell what became of it.
const COMMAND_UNHEARD: &str =
    "the command gave no outcome, and any run of it may have committed, so repeat it unchanged";

pub fn supervise_coordinator(args: &HostedCoordinatorArgs) -> CliResult {
    run_coordinator(args).map_err(|error| match args.command.is_empty() {
        true => error,
        false => error.leaving_unknown(COMMAND_UNHEARD),
    })
}

fn run_coordinator(args: &HostedCoordinatorArgs) -> CliResult {
    let supervisor = Supervisor::prepare(&args.node, true)?;
    let address = args.node.advertise(supervisor.launch.port);
    // The machine may not be able to reach itself at the address that others use.
    let client = supervisor.client(vec![supervisor.bound_address()?])?;
    let command_status = supervisor.run(async |node, signal| {
        let ready = async {
            client.init(args.start_timeout).await?;
            wait_for_workers(&client, |up| up.len() >= args.min_workers).await;
            Ok(())
        };
        let late = format!("{} workers were not up within --start-timeout", args.min_workers);
        let ready = async {
            timeout(args.start_timeout, ready).await.unwrap_or(Err(CliError::failed(late)))
        };
        let Some(()) = node.start_up(ready, &signal).await? else {
            let interrupted = CliError::failed("interrupted");
            return if args.command.is_empty() { Ok(None) } else { Err(interrupted) };
        };
        let launch = &node.supervisor.launch;
        let Some((program, arguments)) = args.command.split_first() else {
            let page = args.node.advertise(launch.page_port.expect("a coordinator has a page"));
            let mut line = node.description(&address);
            line["page"] =
                json!(format!("http://{page}/#token={}", Token::load(launch.keys())?.reveal()));
            console::stdout(line);
            return node.keep_running_during(signal.cancelled()).await.map(|()| None);
        };
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::null());
        command.env("LAZYJOIN_COORDINATORS", &address.0).env("LAZYJOIN_KEYS", launch.keys());
        let cannot_run = |error| CliError::failed(format!("cannot run {program:?}: {error}"));
        let mut child = children::spawn(&mut command).map_err(cannot_run)?;
        let ended = async {
            if signal.run_until_cancelled(child.wait()).await.is_none() {
                children::terminate(&child);
            }
            child.wait().await
        };
        node.keep_running_during(ended).await?.map(Some).map_err(cannot_run)
    })?;
    match command_status.flatten() {
        // The command has printed its own outcome, which must stay the last line of the output.
        Some(status) => std::process::exit(exit_code(status)),
        None if args.command.is_empty() => Ok(Report::stopped()),
        None => Err(CliError::new(
            Exit::Unknown,
            "stdin ended, so the command was killed or never began; keep stdin open, or pass \
             --secret-file",
        )),
    }
}

pub fn supervise_worker(
    args: &HostedNodeArgs,
    drain_time: Duration,
    coordinators: Vec<Address>,
) -> CliResult {
    let supervisor = Supervisor::prepare(args, false)?;
    let (address, client) =
        (args.advertise(supervisor.launch.port), supervisor.client(coordinators.clone())?);
    supervisor.run(async |node, signal| {
        let ready = async {
            wait_for_workers(&client, |up| up.iter().any(|it| it.address == address)).await;
            Ok(())
        };
        let Some(()) = node.start_up(ready, &signal).await? else { return Ok(()) };
        console::stdout(node.description(&address));
        node.keep_running_during(signal.cancelled()).await?;
        tokio::select! {
            () = node.hand_over(&client, &address, &coordinators[0]) => {}
            () = sleep(drain_time) => tracing::warn!("--drain-time is up, so others will redo what is left"),
            () = process::next_stop_signal() => {}
        }
        Ok(())
    })?;
    Ok(Report::stopped())
}

/// What outlasts the restarts of the node.
struct Supervisor {
    launch: Launch,
    folder: TemporaryFolder,
    /// The node's ports, its own first. They are bound here and never listened on, which lets the
    /// node bind them too, while the kernel gives them to no other program.
    reserved: Vec<TcpSocket>,
    /// Cancelled when stdin ends.
    host_gone: CancellationToken,
}

impl Supervisor {
    fn prepare(args: &HostedNodeArgs, has_page: bool) -> CliResult<Supervisor> {
        process::start_logging(Level::INFO, args.log_format)?;
        // In a Spark shell, Ctrl-C cancels one query, and must not reach the cluster. This fails
        // harmlessly for a command that was typed at a prompt, which leads its own process group.
        rustix::process::setsid().ok();
        let host_gone = CancellationToken::new();
        let secret = match &args.secret_file {
            Some(file) => fs::File::open(file).map(io::BufReader::new).and_then(first_line),
            None => first_line(io::stdin().lock()).inspect(|_| cancel_at_end_of_stdin(&host_gone)),
        };
        let secret = secret
            .map_err(|error| CliError::bad_input(format!("cannot read the secret: {error}")))?;

        let ports = [args.port].into_iter().chain(has_page.then_some(0));
        let reserve = |port| {
            let address = args.listen(port);
            reserve(&address)
                .map_err(|error| CliError::failed(format!("cannot listen on {address}: {error}")))
        };
        let (reserved, ports): (Vec<_>, Vec<_>) = ports.map(reserve).collect::<CliResult<_>>()?;
        let parent = args.work_dir.clone().unwrap_or_else(env::temp_dir);
        let folder = TemporaryFolder::create_in(&parent).map_err(|error| {
            CliError::bad_input(format!("cannot use {} as --work-dir: {error}", parent.display()))
        })?;
        let (port, page_port) = (ports[0], ports.get(1).copied());
        let launch = Launch { folder: folder.path.clone(), port, page_port };
        lazyjoin_wire::derive_keys(secret.trim(), &launch.keys())?;
        Ok(Supervisor { launch, folder, reserved, host_gone })
    }

    fn bound_address(&self) -> CliResult<Address> {
        Ok(Address(self.reserved[0].local_addr().map_err(CliError::failed)?.to_string()))
    }

    /// A client with the node's own keys, which may retire a worker.
    fn client(&self, coordinators: Vec<Address>) -> CliResult<Client> {
        Ok(Client::new(coordinators, Security::load(self.launch.keys(), Role::Node)?))
    }

    /// Starts the node and runs `life`. Then kills the node, whose data is of no further use, and
    /// removes its folder. Returns `None` if the host went away first.
    fn run<T>(
        self,
        life: impl AsyncFnOnce(&mut Node, CancellationToken) -> CliResult<T>,
    ) -> CliResult<Option<T>> {
        process::run(1, async |signal| {
            let mut node = Node { child: self.spawn_node()?, supervisor: &self };
            let outcome = self.host_gone.run_until_cancelled(life(&mut node, signal)).await;
            node.child.kill().await.ok();
            outcome.transpose()
        })
    }

    fn spawn_node(&self) -> CliResult<Child> {
        let spawn = || {
            let mut command = Command::new(env::current_exe()?);
            command.args(env::args_os().skip(1));
            command.env(LAUNCH_VARIABLE, serde_json::to_string(&self.launch)?);
            // A worker has to run for as long as its files are being handed over.
            children::shield_from_sigterm(&mut command);
            children::spawn(command.stdin(self.folder.hold()?).stdout(Stdio::null()))
        };
        spawn().map_err(|error| CliError::failed(format!("cannot start the node: {error}")))
    }
}

/// The coordinator or worker process that is running now.
struct Node<'a> {
    child: Child,
    supervisor: &'a Supervisor,
}

impl Node<'_> {
    /// Waits until `ready` ends, or returns `None` after a signal. Fails if the node ends first.
    async fn start_up(
        &mut self,
        ready: impl Future<Output = CliResult<()>>,
        signal: &CancellationToken,
    ) -> CliResult<Option<()>> {
        let mut ready = pin!(signal.run_until_cancelled(ready));
        loop {
            let code = tokio::select! {
                ready = &mut ready => return ready.transpose(),
                status = self.child.wait() => status.ok().and_then(|status| status.code()),
            };
            let failure =
                |exit| CliError::new(exit, "the node did not start, for the reason above");
            match code {
                // A worker that is retired after a session ends with 0, and says why at its next start.
                Some(0) => self.restart_after(PAUSE_MIN).await?,
                Some(RETIRED_CODE) => self.start_afresh().await?,
                Some(code) if code == Exit::BadInput as i32 => return Err(failure(Exit::BadInput)),
                _ => return Err(failure(Exit::Failed)),
            }
        }
    }

    fn description(&self, address: &Address) -> Value {
        let keys = self.supervisor.launch.keys();
        json!({ "address": address, "keys": keys.to_string_lossy(), "pid": self.child.id() })
    }

    async fn keep_running_during<T>(&mut self, work: impl Future<Output = T>) -> CliResult<T> {
        tokio::select! {
            outcome = work => Ok(outcome),
            error = self.restart_whenever_ended() => Err(error),
        }
    }

    async fn restart_whenever_ended(&mut self) -> CliError {
        loop {
            if let Err(error) = self.restart_until_retired().await {
                return error;
            }
            if let Err(error) = self.start_afresh().await {
                return error;
            }
        }
    }

    /// A worker whose coordinator has been replaced can return only as a new one.
    async fn start_afresh(&mut self) -> CliResult<()> {
        tracing::warn!("starting the node afresh, since it was retired");
        fs::remove_dir_all(self.supervisor.launch.data()).ok();
        self.restart_after(PAUSE_MAX).await
    }

    async fn restart_after(&mut self, pause: Duration) -> CliResult<()> {
        sleep(pause).await;
        self.child = self.supervisor.spawn_node()?;
        Ok(())
    }

    async fn restart_until_retired(&mut self) -> CliResult<()> {
        let mut pause = PAUSE_MIN;
        loop {
            let began = Instant::now();
            let status = self.child.wait().await.expect("a child can be waited for");
            if status.code() == Some(RETIRED_CODE) {
                return Ok(());
            }
            tracing::warn!("starting the node again, since it has ended ({status})");
            pause = if began.elapsed() > PAUSE_MAX { PAUSE_MIN } else { PAUSE_MAX.min(2 * pause) };
            self.restart_after(pause).await?;
        }
    }

    /// Retires the worker, which moves its files and its part of running joins to the others. If
    /// there are too few of those to take the files, it only drains.
    async fn hand_over(&mut self, client: &Client, address: &Address, coordinator: &Address) {
        tokio::select! {
            outcome = retire(client, address, coordinator) => match outcome {
                Ok(()) => return,
                Err(error) => tracing::warn!(%error, "the worker's files stay with it"),
            },
            _ = self.restart_until_retired() => return,
        }
        children::interrupt(&self.child);
        self.child.wait().await.ok();
    }
}

/// Returns once the worker is retired, or cannot be.
async fn retire(client: &Client, address: &Address, coordinator: &Address) -> Result<(), Error> {
    let mut pause = PAUSE_MIN;
    loop {
        match client.retire(address, Some(DataLoss::Refused), LEADER_WAIT).await {
            Ok(Retirement::Done) => return Ok(()),
            Ok(_) => {}
            // A host often stops the coordinator too, and there is then nobody to hand over to.
            Err(Error::NoLeader { .. }) if is_listening(coordinator).await => {}
            Err(error) => return Err(error),
        }
        sleep(pause).await;
        pause = PAUSE_MAX.min(2 * pause);
    }
}

/// Waits until the workers that are up are enough. Errors are ignored, because the nodes start in
/// any order, and a node that can never reach its coordinator says so itself.
async fn wait_for_workers(client: &Client, are_enough: impl Fn(&[WorkerStatus]) -> bool) {
    let mut pause = PAUSE_MIN;
    loop {
        if let Ok(mut status) = client.status().await {
            status.workers.retain(|worker| worker.state == WorkerState::Up);
            if are_enough(&status.workers) {
                return;
            }
        }
        sleep(pause).await;
        pause = PAUSE_MAX.min(2 * pause);
    }
}

async fn is_listening(address: &Address) -> bool {
    matches!(timeout(LEADER_WAIT, TcpStream::connect(&address.0)).await, Ok(Ok(_)))
}

fn reserve(address: &Address) -> io::Result<(TcpSocket, u16)> {
    let address = address.0.to_socket_addrs()?.next().ok_or(io::ErrorKind::NotFound)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    let port = socket.local_addr()?.port();
    Ok((socket, port))
}

fn first_line(source: impl BufRead) -> io::Result<String> {
    let mut line = String::new();
    source.take(SECRET_BYTES_MAX).read_line(&mut line).map(|_| line)
}

fn cancel_at_end_of_stdin(token: &CancellationToken) {
    let token = token.clone();
    thread::spawn(move || {
        io::copy(&mut io::stdin(), &mut io::sink()).ok();
        token.cancel();
    });
}

/// The exit code that a shell would report.
fn exit_code(status: ExitStatus) -> i32 {
    status.code().unwrap_or_else(|| 128 + status.signal().unwrap_or_default())
}
