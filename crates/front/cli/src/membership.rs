//! `lazyjoin retire` and `lazyjoin replace-coordinator`. The comments on the arguments are `--help`.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use futures::future::join_all;
use lazyjoin_client::{Client, Error};
use lazyjoin_model::{Address, DataLoss, WorkerState};
use lazyjoin_protocol::client::Retirement;
use serde_json::json;
use tokio::time::sleep;

use crate::cluster::parse_address;
use crate::console;
use crate::outcome::{CliError, CliResult, Exit, Report};
use crate::units::{count, parse_duration, size};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MESSAGE_INTERVAL: Duration = Duration::from_secs(5);
/// A retirement that begins to verify its files more often than this is not making progress.
const RESTARTS_MAX: u32 = 3;
const REQUESTS_AT_ONCE_MAX: usize = 64;

const RETIRE_EXAMPLES: &str = "\
Examples:
  lazyjoin retire w7:7401             # returns when w7 is safe to switch off
  lazyjoin retire w7:7401 --force     # w7 is gone for good, with files that nobody else has
  lazyjoin retire --stopped           # the workers that were shut down have been replaced
  lazyjoin retire w7:7401 --cancel";

const REPLACE_EXAMPLE: &str = "\
Example, in which d takes over from c, whether c is running or not:
  lazyjoin coordinator --listen d:7400 --peers a:7400,b:7400,d:7400 --data /var/lib/lazyjoin
  lazyjoin replace-coordinator c:7400 d:7400";

#[derive(clap::Args)]
#[command(after_help = RETIRE_EXAMPLES)]
pub struct RetireArgs {
    /// The workers, as `lazyjoin status` lists them. They may be running or not
    #[arg(value_name = "HOST:PORT", value_parser = parse_address, required_unless_present = "stopped")]
    workers: Vec<Address>,
    /// Retire every worker that was shut down cleanly, however many. None may start again with its old --data
    #[arg(long, conflicts_with = "workers")]
    stopped: bool,
    /// Go ahead even if files are lost, or left with one copy. Files that can be copied still are
    #[arg(long)]
    force: bool,
    /// Cancel a retirement that has not ended
    #[arg(long, conflicts_with = "force")]
    cancel: bool,
    /// How long to wait without progress. The retirement goes on by itself afterwards
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = parse_duration)]
    stall_timeout: Duration,
}

#[derive(clap::Args)]
#[command(after_help = REPLACE_EXAMPLE)]
pub struct ReplaceArgs {
    /// The coordinator to replace, as `lazyjoin status` lists it
    #[arg(value_parser = parse_address)]
    old: Address,
    /// The coordinator that takes its place, which must be running
    #[arg(value_parser = parse_address)]
    new: Address,
    /// How long to wait for the new coordinator to vote
    #[arg(long, value_name = "TIME", default_value = "2m", value_parser = parse_duration)]
    stall_timeout: Duration,
}

pub async fn retire(client: &Client, args: &RetireArgs) -> CliResult {
    let (mut workers, mut left_out) = (args.workers.clone(), Vec::new());
    if args.stopped {
        for worker in client.status().await?.workers {
            if worker.has_stopped {
                workers.push(worker.address);
            } else if worker.state != WorkerState::Up && !worker.site.is_ephemeral() {
                left_out.push(worker.address);
            }
        }
    }
    let mut leavers = Vec::from_iter(workers.into_iter().map(Leaver::new));
    let mut outcome = begin_all(client, &mut leavers, args).await;
    if outcome.is_ok() {
        outcome = await_all(client, &mut leavers, args).await;
    }
    conclude(leavers, &left_out, outcome.err(), args)
}

/// One worker's retirement, as far as this command has followed it.
struct Leaver {
    address: Address,
    /// The line that reports it, once it has ended.
    end: Option<CliResult<String>>,
    /// What is left to do, in words.
    remainder: String,
    furthest: Option<(u32, Reverse<u64>)>,
    steps: u64,
}

/// All begin before any is awaited, since the witnesses may change only once enough are given up.
async fn begin_all(client: &Client, leavers: &mut [Leaver], args: &RetireArgs) -> CliResult<()> {
    let losses = match (args.force, args.stopped) {
        (true, _) => DataLoss::Accepted,
        (false, true) => DataLoss::OnlyAsWitness,
        (false, false) => DataLoss::Refused,
    };
    let begin = async |leaver: &mut Leaver| {
        let losses = (!args.cancel).then_some(losses);
        let reply = client.retire(&leaver.address, losses, args.stall_timeout).await;
        leaver.hear(reply, args)
    };
    for some in leavers.chunks_mut(REQUESTS_AT_ONCE_MAX) {
        let outcomes = join_all(some.iter_mut().map(&begin)).await;
        outcomes.into_iter().try_for_each(|it| it.map(drop))?;
    }
    Ok(())
}

/// One retirement may wait behind another, so none has stalled while any advances.
async fn await_all(client: &Client, leavers: &mut [Leaver], args: &RetireArgs) -> CliResult<()> {
    let (mut advanced_at, mut next_message_at) = (Instant::now(), Instant::now());
    if leavers.iter().any(|it| it.end.is_none()) {
        let refusals = leavers.iter().filter_map(|it| it.end.as_ref()?.as_ref().err());
        refusals.for_each(|it| console::stderr(format_args!("{}; the others go on", it.message)));
    }
    while leavers.iter().any(|it| it.end.is_none()) {
        let round_began_at = Instant::now();
        for leaver in leavers.iter_mut().filter(|it| it.end.is_none()) {
            if next_message_at <= Instant::now() {
                console::stderr(format_args!("retiring {}: {}", leaver.address, leaver.remainder));
                next_message_at = Instant::now() + MESSAGE_INTERVAL;
            }
            let reply = client.retirement(&leaver.address, args.stall_timeout).await;
            if leaver.hear(reply, args)? {
                advanced_at = Instant::now();
            }
            if leaver.end.is_none() {
                sleep(POLL_INTERVAL).await;
            }
        }
        if round_began_at.saturating_duration_since(advanced_at) > args.stall_timeout {
            leavers.iter_mut().filter(|it| it.end.is_none()).for_each(Leaver::give_up);
        }
    }
    Ok(())
}

impl Leaver {
    fn new(address: Address) -> Leaver {
        Leaver { address, end: None, remainder: String::new(), furthest: None, steps: 0 }
    }

    /// Returns whether the retirement has advanced. It fails only if the fault is not this worker's own.
    fn hear(&mut self, reply: Result<Retirement, Error>, args: &RetireArgs) -> CliResult<bool> {
        let worker = &self.address;
        self.end = Some(match (reply, args.cancel) {
            (Ok(Retirement::UnderWay { files, bytes, steps, restarts, obstacle }), _) => {
                self.remainder = format!("{} ({}) to go", count(files, "file"), size(bytes));
                self.remainder.extend(obstacle.map(|obstacle| format!("; {obstacle}")));
                let reached = Some((restarts.min(RESTARTS_MAX), Reverse(files)));
                let has_read = std::mem::replace(&mut self.steps, steps) < steps;
                let has_advanced = reached > self.furthest || has_read && restarts <= RESTARTS_MAX;
                self.furthest = self.furthest.max(reached);
                return Ok(has_advanced);
            }
            (Ok(Retirement::Done), false) => {
                Ok(format!("{worker} is retired, and safe to switch off"))
            }
            (Ok(Retirement::NotAsked), true) => Ok(format!("{worker} stays")),
            (Ok(Retirement::Done), true) => Err(CliError::failed(format!(
                "{worker} has retired already; start it with an empty --data to enrol it again"
            ))),
            (Ok(Retirement::NotAsked), false) => Err(CliError::failed(format!(
                "{worker} is in use: its retirement was called off, or a new worker has its address"
            ))),
            (Err(error @ Error::Failed(_)), _) => Err(error.into()),
            (Err(error), _) => return Err(error.into()),
        });
        Ok(true)
    }

    fn give_up(&mut self) {
        let problem = format!("{} is not safe to switch off yet: {}", self.address, self.remainder);
        let error =
            CliError::failed(format!("{problem}; run this again to wait on, or with --cancel"));
        self.end = Some(Err(CliError { state: "retiring", ..error }));
    }
}

/// Says what has become of every worker. `breakdown` is what has kept the command from following them all.
fn conclude(
    leavers: Vec<Leaver>,
    left_out: &[Address],
    breakdown: Option<CliError>,
    args: &RetireArgs,
) -> CliResult {
    let (mut done, mut left, mut unfollowed) = (Vec::new(), left_out.to_vec(), Vec::new());
    let (mut lines, mut errors) = (Vec::new(), Vec::new());
    lines.extend(leavers.is_empty().then(|| "no worker is stopped".to_owned()));
    for Leaver { address, end, .. } in leavers {
        if matches!(end, Some(Ok(_))) { &mut done } else { &mut left }.push(address.clone());
        match end {
            Some(Ok(line)) => lines.push(line),
            Some(Err(error)) => errors.push(error),
            None => unfollowed.push(address.0),
        }
    }
    lines.extend(left_out.iter().map(|worker| {
        format!(
            "{worker} is left out, since it was not seen to stop; name it if it is gone for good"
        )
    }));
    let state = if args.cancel { "staying" } else { "retired" };
    let json = match &args.workers[..] {
        [worker] => json!({ "worker": worker, "state": state }),
        _ => json!({ "workers": done, "left": left, "state": state }),
    };
    let report = Report { text: lines.join("\n"), json };

    // The first error gives the exit code, and that of a refusal would say that nothing is under way.
    errors.sort_by_key(|it| it.exit == Exit::BadInput);
    if let Some(error) = breakdown {
        let message = format!("{}; run this again for {}", error.message, unfollowed.join(", "));
        errors.insert(0, CliError { message, ..error });
    }
    let add = |all: CliError, next: CliError| CliError {
        message: format!("{}\n{}", all.message, next.message),
        ..all
    };
    match errors.into_iter().reduce(add) {
        Some(error) => Err(CliError { report: Some(report.into()), ..error }),
        None => Ok(report),
    }
}

pub async fn replace_coordinator(client: &Client, args: &ReplaceArgs) -> CliResult {
    let ReplaceArgs { old, new, stall_timeout } = args;
    let coordinators = match client.replace_coordinator(old, new, *stall_timeout).await {
        Err(Error::NoLeader { reasons, .. }) => {
            let reasons = reasons.join("; ");
            let message = format!("the replacement has not ended ({reasons}); run this again");
            return Err(CliError::failed(message));
        }
        outcome => outcome?,
    };
    let list = Vec::from_iter(coordinators.iter().map(Address::to_string)).join(",");
    let text = format!(
        "{new} votes in place of {old}, which is safe to switch off. From now on, use:\n\
         export LAZYJOIN_COORDINATORS={list}"
    );
    Ok(Report { text, json: json!({ "state": "replaced", "coordinators": coordinators }) })
}
