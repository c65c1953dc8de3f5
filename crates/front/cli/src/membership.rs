//! `lazyjoin retire` and `lazyjoin replace-coordinator`. The comments on the arguments are `--help`.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use lazyjoin_client::{Client, Error};
use lazyjoin_model::{Address, DataLoss};
use lazyjoin_protocol::client::Retirement;
use serde_json::json;
use tokio::time::sleep;

use crate::cluster::parse_address;
use crate::console;
use crate::outcome::{CliError, CliResult, Report};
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
    let mut workers = args.workers.clone();
    if args.stopped {
        let stopped = client.status().await?.workers.into_iter().filter(|it| it.has_stopped);
        workers.extend(stopped.map(|it| it.address));
    }
    let losses = match (args.force, args.stopped) {
        (true, _) => DataLoss::Accepted,
        (false, true) => DataLoss::OnlyAsWitness,
        (false, false) => DataLoss::Refused,
    };
    // All begin before any is awaited, since the witnesses may change only once enough are given up.
    let begin = |it| client.retire(it, (!args.cancel).then_some(losses), args.stall_timeout);
    let mut begun = Vec::new();
    for some in workers.chunks(REQUESTS_AT_ONCE_MAX) {
        begun.extend(try_join_all(some.iter().map(begin)).await?);
    }
    let mut lines = Vec::new();
    for (worker, retirement) in workers.iter().zip(begun) {
        lines.push(await_retirement(client, worker, retirement, args).await?);
    }
    let text = if lines.is_empty() { "no worker is stopped".into() } else { lines.join("\n") };
    let state = if args.cancel { "staying" } else { "retired" };
    let json = match &args.workers[..] {
        [worker] => json!({ "worker": worker, "state": state }),
        _ => json!({ "workers": workers, "state": state }),
    };
    Ok(Report { text, json })
}

async fn await_retirement(
    client: &Client,
    worker: &Address,
    mut retirement: Retirement,
    args: &RetireArgs,
) -> CliResult<String> {
    let stall_timeout = &args.stall_timeout;
    let (mut furthest, mut advanced_at) = (None, Instant::now());
    let (mut last_steps, mut next_message_at) = (0, Instant::now());
    while let Retirement::UnderWay { files, bytes, steps, restarts, obstacle } = retirement {
        let mut left = format!("{} ({}) to go", count(files, "file"), size(bytes));
        left.extend(obstacle.map(|obstacle| format!("; {obstacle}")));
        let reached = Some((restarts.min(RESTARTS_MAX), Reverse(files)));
        let has_read = std::mem::replace(&mut last_steps, steps) < steps;
        if reached > furthest || has_read && restarts <= RESTARTS_MAX {
            (furthest, advanced_at) = (furthest.max(reached), Instant::now());
        } else if advanced_at.elapsed() > *stall_timeout {
            let problem = format!("{worker} is not safe to switch off yet: {left}");
            let advice = "run this again to wait on, or with --cancel";
            return Err(CliError {
                state: "retiring",
                ..CliError::failed(format!("{problem}; {advice}"))
            });
        }
        if next_message_at <= Instant::now() {
            console::stderr(format_args!("retiring {worker}: {left}"));
            next_message_at = Instant::now() + MESSAGE_INTERVAL;
        }
        sleep(POLL_INTERVAL).await;
        retirement = client.retirement(worker, *stall_timeout).await?;
    }
    match (retirement == Retirement::Done, args.cancel) {
        (true, false) => Ok(format!("{worker} is retired, and safe to switch off")),
        (false, true) => Ok(format!("{worker} stays")),
        (true, true) => Err(CliError::failed(format!(
            "{worker} has retired already; start it with an empty --data to enrol it again"
        ))),
        (false, false) => Err(CliError::failed(format!(
            "{worker} is in use: its retirement was called off, or a new worker has its address"
        ))),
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
