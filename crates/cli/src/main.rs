//! The `lazyjoin` command: every node of a cluster, and everything that a user asks of one.
//!
//! Each command ends in a [`Report`] or a [`Stop`], and only this file prints either. So the exit
//! code always matches, and with `--json` the last line of stdout is always one object.

mod allocator;
mod args;
mod catalog;
mod cluster;
mod console;
mod deadline;
mod delta;
mod demo;
mod ending;
mod forecast;
mod format;
mod jobs;
mod local;
mod membership;
mod node;
mod process;
mod progress;
mod reading;
mod standalone;
mod summary;
mod units;

use std::process::ExitCode;

use clap::CommandFactory;
use serde_json::json;

use crate::args::{Args, Command};
use crate::cluster::Cluster;
use crate::ending::{Exit, Report, Stop};

fn main() -> ExitCode {
    process::prepare();
    let args = match Args::read() {
        Ok(args) => args,
        Err(error) => return explain_usage(&error),
    };
    if args.events {
        console::start_events();
    }
    // An Arrow stream leaves its last line open.
    let line_end = if matches!(args.command, Command::Cat(_)) { "\n" } else { "" };
    match run(args.command, &args.cluster) {
        Ok(report) => {
            console::event("done", || report.json.clone());
            match args.json {
                true => console::answer(format_args!("{line_end}{}", report.json)),
                false if report.text.is_empty() => {}
                false => console::answer(report.text.trim_end()),
            }
            ExitCode::SUCCESS
        }
        Err(stop) => {
            console::remark(format_args!("error: {}", stop.message));
            console::event("error", || stop.json());
            if args.json {
                console::answer(format_args!("{line_end}{}", stop.json()));
            }
            stop.exit.into()
        }
    }
}

fn run(command: Command, cluster: &Cluster) -> Result<Report, Stop> {
    match command {
        Command::Demo { report } => demo::run(report.as_deref()),
        Command::Local(args) => local::run(&args, cluster),
        Command::Keygen { dir } => {
            lazyjoin_wire::keygen(&dir)?;
            let text =
                format!("wrote keys to {}; point --keys or LAZYJOIN_KEYS at it", dir.display());
            Ok(Report { text, json: json!({ "keys": dir.to_string_lossy() }) })
        }
        Command::Coordinator(args) => node::coordinator(args, cluster),
        Command::Worker(args) => node::worker(args, cluster),
        Command::Init { patience } => {
            cluster.ask(async |client| catalog::init(client, patience).await)
        }
        Command::Attach(args) => jobs::attach(args, cluster),
        Command::Load(args) => jobs::load(args, cluster),
        Command::Join(args) => {
            lazyjoin_rows::check_syntax(&args.spec()).map_err(Stop::bad_input)?;
            if cluster.is_configured() {
                jobs::join(args, cluster)
            } else {
                standalone::join(&args)
            }
        }
        Command::Export(args) => {
            cluster.read(args.patience.given, async |client| catalog::export(client, &args).await)
        }
        Command::Head(args) => cluster
            .read(args.read.patience.given, async |client| reading::head(client, &args).await),
        Command::Cat(args) => {
            cluster.read(args.read.patience.given, async |client| reading::cat(client, &args).await)
        }
        Command::Status => cluster.ask(catalog::status),
        Command::Tables => cluster.ask(catalog::tables),
        Command::Job { id, report } => {
            cluster.ask(async |client| jobs::show(client, &id, report.as_deref()).await)
        }
        Command::Cancel { id } => cluster.change(async |client| jobs::cancel(client, &id).await),
        Command::Drop { table } => {
            cluster.change(async |client| catalog::drop(client, &table).await)
        }
        Command::Retire(args) => {
            cluster.operate(async |client| membership::retire(client, &args).await)
        }
        Command::ReplaceCoordinator(args) => {
            cluster.operate(async |client| membership::replace_coordinator(client, &args).await)
        }
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Args::command(), "lazyjoin", &mut script);
            let text = String::from_utf8_lossy(&script).into_owned();
            Ok(Report { json: json!({ "script": text }), text })
        }
    }
}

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
        console::event("error", || Stop::bad_input(problem).json());
    }
    if has_flag("--json") {
        console::answer(Stop::bad_input(problem).json());
    }
    Exit::BadInput.into()
}
