//! The `lazyjoin` binary. It runs every kind of node, and every command that a user gives a
//! cluster.
//!
//! [`args`] parses the command line, and [`run`] hands each command to its module. The modules make
//! no decisions about a join: they call the `client` crate or start a node, and format the result.
//!
//! Each command ends in a [`Report`] or a [`CliError`], and only this file prints either. So
//! the exit code always matches the output, and with `--json` the last line of stdout is always one
//! object.

mod allocator;
mod args;
mod arrow_stream;
mod build;
mod catalog;
mod check_args;
mod children;
mod cluster;
mod console;
mod data_format;
mod deadline;
mod delta;
mod demo;
mod dry_run;
mod file_lists;
mod folder_jobs;
mod hosted;
mod jobs;
mod keys;
mod local;
mod membership;
mod node;
mod outcome;
mod printing;
mod process;
mod progress;
mod reading;
mod recovery;
mod s3;
mod saved_text;
mod scrub;
mod sql;
mod stages;
mod standalone;
mod submission;
mod summary;
mod units;
mod write_args;

use std::process::ExitCode;

use clap::CommandFactory;
use lazyjoin_model::JoinRequest;
use serde_json::json;

use crate::args::{Args, Command, RunArgs};
use crate::cluster::Cluster;
use crate::outcome::{CliError, CliResult, Exit, Report};

fn main() -> ExitCode {
    process::prepare();
    // A worker starts this hidden command to try a suspect file in a child process.
    if std::env::args_os().nth(1).is_some_and(|it| it == lazyjoin_worker::ISOLATED_COMMAND) {
        return lazyjoin_worker::read_isolated().map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS);
    }
    let args = match Args::read() {
        Ok(args) => args,
        Err(error) => return explain_usage(&error),
    };
    if args.events {
        console::start_events();
    }
    // `cat` writes binary data with no final newline, and the JSON must start on a line of its own.
    let is_binary = matches!(&args.command, Command::Cat(_))
        || matches!(&args.command, Command::Sql(it) if it.run.arrow);
    let line_end = if is_binary { "\n" } else { "" };
    match refuse_secrets_in(&args.words).and_then(|()| run(args.command, &args.cluster)) {
        Ok(report) => {
            console::event("done", || report.json.clone());
            match args.json {
                true => console::stdout(format_args!("{line_end}{}", report.json)),
                false if report.text.is_empty() => {}
                false => console::stdout(report.text.trim_end()),
            }
            ExitCode::SUCCESS
        }
        Err(error) => {
            if let Some(report) =
                error.report.as_ref().filter(|it| !args.json && !it.text.is_empty())
            {
                console::stdout(report.text.trim_end());
            }
            console::stderr(format_args!("error: {}", error.message));
            console::event("error", || error.json());
            if args.json {
                console::stdout(format_args!("{line_end}{}", error.json()));
            }
            error.exit.into()
        }
    }
}

/// Any error may quote an argument, and schedulers keep errors in their logs. A URL may follow `--flag=` or `NAME=`.
fn refuse_secrets_in(arguments: &[std::ffi::OsString]) -> CliResult<()> {
    for argument in arguments {
        let text = argument.to_string_lossy();
        let before_scheme = text.split(':').next().and_then(|it| it.rfind('='));
        lazyjoin_model::refuse_secrets(&text[before_scheme.map_or(0, |at| at + 1)..])
            .map_err(lazyjoin_client::Error::from)?;
    }
    Ok(())
}

fn run(command: Command, cluster: &Cluster) -> CliResult {
    match command {
        Command::Demo { report } => demo::run(report.as_deref()),
        Command::Local(args) => local::run(&args, cluster),
        Command::Keygen { dir } => {
            lazyjoin_wire::keygen(&dir)?;
            lazyjoin_gateway::Authority::read_or_create(&dir)?;
            let text =
                format!("wrote keys to {}; point --keys or LAZYJOIN_KEYS at it", dir.display());
            Ok(Report { text, json: json!({ "keys": dir.to_string_lossy() }) })
        }
        Command::Keys(command) => keys::run(command, cluster),
        Command::Coordinator(args) => {
            let args::CoordinatorArgs { node, peers, changed_keys_max } = args;
            node::coordinator(
                node,
                node::ClusterKind::Standing { peers, changed_keys_max },
                cluster,
            )
        }
        Command::Worker { node, worker } => node::worker(node, worker, cluster),
        Command::Hosted(command) => hosted::run(command, cluster),
        Command::Init { stall_timeout } => {
            cluster.run_query(async |client| catalog::init(client, stall_timeout).await)
        }
        Command::Attach(args) => jobs::attach(args, cluster),
        Command::Load(args) => jobs::load(args, cluster),
        Command::Join(args) => {
            lazyjoin_rows::check_syntax(&args.spec()).map_err(CliError::bad_input)?;
            join(args.request(), None, &args.run, cluster)
        }
        Command::Sql(mut args) => {
            let request = sql::request(&mut args)?;
            printing::check(&args)?;
            join(request, args.lookup_size, &args.run, cluster).map_err(sql::reword)
        }
        Command::Export(args) => cluster.run_read(args.stall_timeout.given, async |client| {
            catalog::export(client, &args).await
        }),
        Command::Head(args) => cluster.run_read(args.read.stall_timeout.given, async |client| {
            reading::head(client, &args).await
        }),
        Command::Cat(args) => cluster.run_read(args.read.stall_timeout.given, async |client| {
            reading::cat(client, &args).await
        }),
        Command::PlanRead(args) => cluster
            .run_read(args.stall_timeout.given, async |client| reading::plan(client, &args).await),
        Command::Status => cluster.run_query(catalog::status),
        Command::Tables => cluster.run_query(catalog::tables),
        Command::Describe { table } => {
            cluster.run_query(async |client| catalog::describe(client, &table).await)
        }
        Command::Segments { table } => {
            cluster.run_query(async |client| catalog::segments(client, &table).await)
        }
        Command::Jobs { limit } => {
            cluster.run_query(async |client| jobs::list(client, limit).await)
        }
        Command::Job { id, report } => {
            cluster.run_query(async |client| jobs::show(client, &id, report.as_deref()).await)
        }
        Command::JobIdFor { task } => cluster.run_query(async |client| {
            let name = client.next_job_name(&task).await?;
            Ok(Report { json: json!({ "job": name }), text: name })
        }),
        Command::Cancel { id, force } => {
            cluster.run_change(async |client| jobs::cancel(client, &id, force).await)
        }
        Command::Drop { table } => {
            cluster.run_change(async |client| catalog::drop(client, &table).await)
        }
        Command::Scrub => cluster.run_change(scrub::start),
        Command::Retire(args) => {
            cluster.run_as_operator(async |client| membership::retire(client, &args).await)
        }
        Command::ReplaceCoordinator(args) => cluster
            .run_as_operator(async |client| membership::replace_coordinator(client, &args).await),
        Command::Recover(args) => {
            cluster.run_as_operator(async |client| recovery::recover(client, &args).await)
        }
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Args::command(), "lazyjoin", &mut script);
            let text = String::from_utf8_lossy(&script).into_owned();
            Ok(Report { json: json!({ "script": text }), text })
        }
    }
}

fn join(
    join: JoinRequest,
    lookup_bytes: Option<u64>,
    args: &RunArgs,
    cluster: &Cluster,
) -> CliResult {
    match cluster.is_configured() {
        true => jobs::join(join, lookup_bytes, args, cluster),
        false => standalone::join(join, lookup_bytes, args),
    }
}

/// Prints clap's help or error. The arguments did not parse, so `--json` and `--events` are looked
/// for by hand.
fn explain_usage(error: &clap::Error) -> ExitCode {
    error.print().ok();
    if !error.use_stderr() {
        return ExitCode::SUCCESS;
    }
    let text = error.to_string();
    let problem = text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
    let has_flag = |flag: &str| std::env::args_os().any(|arg| arg == flag);
    if has_flag("--events") {
        console::start_events();
        console::event("error", || CliError::bad_input(problem).json());
    }
    if has_flag("--json") {
        console::stdout(CliError::bad_input(problem).json());
    }
    Exit::BadInput.into()
}
