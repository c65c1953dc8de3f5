//! What lazyjoin sets for its whole process: panics, logs, the runtime and signals.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::future::select_all;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::outcome::{CliError, CliResult, Exit};

/// A thread that is stuck on a dead disk must not keep the process alive.
const BLOCKED_THREADS_WAIT: Duration = Duration::from_millis(500);

const STOP_SIGNALS: [SignalKind; 2] = [SignalKind::interrupt(), SignalKind::terminate()];

/// Set once the command has its outcome. The runtime then drops its tasks in any order, so one that still
/// runs may find another gone. That is no bug, and must not turn the exit code into an abort.
static IS_TEARING_DOWN: AtomicBool = AtomicBool::new(false);

pub fn prepare() {
    lazyjoin_wire::raise_descriptor_limit();
    abort_on_bugs();
    if std::env::var_os("LAZYJOIN_END_WITH_STDIN").is_some() {
        std::thread::spawn(end_with_stdin);
    }
}

/// Lets a host's commands die with it, as its nodes do. They would otherwise wait for those nodes.
fn end_with_stdin() {
    io::copy(&mut io::stdin(), &mut io::sink()).ok();
    std::process::exit(Exit::Unknown as i32);
}

/// Makes every file and folder that this process creates readable by its own user alone. Nodes
/// keep rows and the names of tables under `--data`. A result in a shared folder is the exception.
pub fn keep_files_private() {
    // SAFETY: `umask` takes a plain integer, and cannot fail.
    let earlier = unsafe { libc::umask(0o077) };
    lazyjoin_storage::set_umask_of_tables(earlier);
}

/// Aborts the process on any panic that is not caught on purpose. Tokio would swallow a task's panic, and leave a node that sends
/// heartbeats but never finishes its work, whereas the cluster recovers from a crash.
fn abort_on_bugs() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let is_left_over =
            IS_TEARING_DOWN.load(SeqCst) && std::thread::current().name() != Some("main");
        if lazyjoin_rows::expects_panic() {
            tracing::info!(at = panic.location().map(ToString::to_string), "a thread is unwinding");
        } else if !is_left_over {
            report(panic);
            std::process::abort();
        }
    }));
}

/// On Linux this is the running executable, even after an upgrade has replaced its file.
pub fn own_program() -> Option<PathBuf> {
    let running = Some(PathBuf::from("/proc/self/exe")).filter(|path| path.exists());
    running.or_else(|| std::env::current_exe().ok())
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    /// One object on each line
    Json,
}

/// Logs to stderr at `level`, or as `LAZYJOIN_LOG` says, such as `info,lazyjoin_worker=debug`.
pub fn start_logging(level: Level, format: LogFormat) -> CliResult<()> {
    let mut filter = match std::env::var("LAZYJOIN_LOG") {
        Ok(text) if !text.is_empty() => text.parse().map_err(|error| {
            CliError::bad_input(format!("LAZYJOIN_LOG is not a filter such as `debug`: {error}"))
        })?,
        _ => Targets::new().with_default(level),
    };
    // openraft logs every lost message as an error, and losing messages is routine here.
    if !filter.iter().any(|(target, _)| target.starts_with("openraft")) {
        filter = filter.with_target("openraft", tracing::level_filters::LevelFilter::OFF);
    }
    // delta_kernel reports every step of reading a log, and its errors are reported by their callers.
    if !filter.iter().any(|(target, _)| target.starts_with("delta_kernel")) {
        filter = filter.with_target("delta_kernel", tracing::level_filters::LevelFilter::OFF);
    }
    let lines = tracing_subscriber::fmt::layer().with_writer(io::stderr).log_internal_errors(false);
    let lines = match format {
        LogFormat::Text => lines.with_ansi(false).boxed(),
        LogFormat::Json => lines.json().flatten_event(true).with_span_list(false).boxed(),
    };
    // `init` could also take the logger of the `log` crate, which the store for HDFS needs.
    let subscriber = tracing_subscriber::registry().with(lines.with_filter(filter));
    tracing::subscriber::set_global_default(subscriber).expect("it is set once");
    Ok(())
}

/// Runs a command to its end. Its token is cancelled by the first signal that asks it to stop.
pub fn run<T>(
    io_threads: usize,
    command: impl AsyncFnOnce(CancellationToken) -> CliResult<T>,
) -> CliResult<T> {
    let failed = |error| CliError::failed(format!("cannot start the runtime: {error}"));
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    // Tokio panics if it can start no thread.
    let runtime = lazyjoin_rows::caught(|| builder.worker_threads(io_threads).enable_all().build());
    let runtime = runtime.map_err(io::Error::other).flatten().map_err(failed)?;
    runtime.spawn(lazyjoin_wire::keep_a_blocking_thread());
    IS_TEARING_DOWN.store(false, SeqCst);
    let outcome = runtime.block_on(async {
        let first_signal = listen_for(stop_signals()).map_err(failed)?;
        let token = CancellationToken::new();
        let relay = async {
            let signal = first_signal.await.as_raw_value();
            tracing::info!(signal, "a signal has asked this process to stop");
            token.cancel();
            std::future::pending().await
        };
        tokio::select! {
            outcome = command(token.clone()) => outcome,
            never = relay => never,
        }
    });
    IS_TEARING_DOWN.store(true, SeqCst);
    runtime.shutdown_timeout(BLOCKED_THREADS_WAIT);
    outcome
}

/// Waits for a further SIGINT or SIGTERM, after the one that cancelled the token of [`run`].
pub async fn next_stop_signal() {
    listen_for(STOP_SIGNALS.into()).expect("they are being listened for already").await;
}

fn listen_for(kinds: Vec<SignalKind>) -> io::Result<impl Future<Output = SignalKind>> {
    let mut signals = kinds.iter().copied().map(signal).collect::<io::Result<Vec<_>>>()?;
    Ok(async move {
        kinds[select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))).await.1]
    })
}

/// SIGINT and SIGTERM, and also SIGHUP unless the process runs under `nohup`.
fn stop_signals() -> Vec<SignalKind> {
    let mut kinds = Vec::from(STOP_SIGNALS);
    // SAFETY: ignoring a signal runs no code. A handler replaces this unless `nohup` had set it.
    let under_nohup = unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) } == libc::SIG_IGN;
    if !under_nohup {
        kinds.push(SignalKind::hangup());
    }
    kinds
}
