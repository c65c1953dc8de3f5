//! How a command ends: with a [`Report`] or with a [`CliError`]. Both have a JSON form, on
//! whose fields users' scripts rely.

use std::fmt::Display;
use std::process::ExitCode;

use lazyjoin_model::{Failure, ForgottenState, JobRequest, TABLE_UNASKED};
use lazyjoin_wire::KeysError;
use serde_json::{Value, json};

/// How a command, or a step of one, ends.
pub type CliResult<T = Report> = Result<T, CliError>;

/// A command's result, for people and for programs.
#[derive(Debug)]
pub struct Report {
    pub text: String,
    pub json: Value,
}

impl Report {
    /// The reason for a full refresh names an input as the cluster knows it. `names` has the user's name for each.
    pub fn with_table_names(mut self, names: impl Iterator<Item = (String, String)>) -> Report {
        for (table, shown) in names {
            let [table, shown] = [table, shown].map(|it| format!(" (`{it}`)"));
            if let Some(Value::String(reason)) = self.json.get_mut("refresh_reason")
                && let Some(start) = reason.strip_suffix(&table)
            {
                let renamed = format!("{start}{shown}");
                (self.text, *reason) = (self.text.replace(&*reason, &renamed), renamed);
                break;
            }
        }
        self
    }

    /// For a command that runs until it is told to stop.
    pub fn stopped() -> Report {
        Report { text: String::new(), json: json!({ "state": "stopped" }) }
    }
}

/// Why a command did not succeed.
#[derive(Debug)]
pub struct CliError {
    pub exit: Exit,
    pub message: String,
    /// The JSON field `state`, such as `failed`, `cancelled` or `unknown`.
    pub state: &'static str,
    /// The JSON field `error_kind`, which names the cause for programs.
    pub kind: &'static str,
    pub job: Option<String>,
    /// What the command did achieve, as when a recovery restores only some tables.
    pub report: Option<Box<Report>>,
}

/// The exit code of a command that did not succeed. Operators' scripts rely on these numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// Nothing was published.
    Failed = 1,
    /// The command line or the data is wrong, so trying again cannot help.
    BadInput = 2,
    /// The request may or may not have taken effect.
    Unknown = 3,
}

impl CliError {
    pub fn new(exit: Exit, message: impl Display) -> CliError {
        let state = if exit == Exit::Unknown { "unknown" } else { "failed" };
        let kind = if exit == Exit::BadInput { "usage" } else { "other" };
        CliError { exit, message: message.to_string(), state, kind, job: None, report: None }
    }

    pub fn failed(message: impl Display) -> CliError {
        CliError::new(Exit::Failed, message)
    }

    pub fn bad_input(message: impl Display) -> CliError {
        CliError::new(Exit::BadInput, message)
    }

    pub fn interrupted() -> CliError {
        CliError::failed("interrupted; nothing was written")
    }

    /// For an error that has kept the job from starting. It is no failure of a job that an earlier run may
    /// have committed.
    pub fn before_start_of(self, request: &JobRequest) -> CliError {
        if request.may_have_run_elsewhere() { self.leaving_unknown(TABLE_UNASKED) } else { self }
    }

    /// Takes back the claim that nothing was published, for this reason.
    pub fn leaving_unknown(self, reason: &str) -> CliError {
        if self.exit != Exit::Failed {
            return self;
        }
        let unknown = CliError::new(Exit::Unknown, format!("{}; {reason}", self.message));
        CliError { kind: "outcome_unknown", ..unknown }
    }

    pub fn of_job(self, name: &str) -> CliError {
        CliError { job: Some(name.to_owned()), ..self }
    }

    pub fn json(&self) -> Value {
        let mut json = json!({
            "state": self.state,
            "error": self.message,
            "error_kind": self.kind,
            "exit_code": self.exit as u8,
        });
        if let Some(job) = &self.job {
            json["job"] = json!(job);
        }
        for (key, value) in self.report.iter().filter_map(|it| it.json.as_object()).flatten() {
            if json.get(key).is_none() {
                json[key] = value.clone();
            }
        }
        json
    }
}

/// The `state` of a job that ended in this way.
pub fn state_after(failure: &Failure) -> &'static str {
    match failure {
        Failure::Cancelled => "cancelled",
        Failure::JobForgotten { state: ForgottenState::Committed, .. } => "committed",
        Failure::JobForgotten {
            state: ForgottenState::Unknown | ForgottenState::Stopped, ..
        } => "unknown",
        _ => "failed",
    }
}

impl From<lazyjoin_client::Error> for CliError {
    fn from(error: lazyjoin_client::Error) -> CliError {
        let exit = match &error {
            error if error.is_in_doubt() => Exit::Unknown,
            error if error.is_bad_input() => Exit::BadInput,
            _ => Exit::Failed,
        };
        let converted = CliError { kind: error.kind(), ..CliError::new(exit, &error) };
        match error {
            lazyjoin_client::Error::Failed(failure) => {
                CliError { state: state_after(&failure), ..converted }
            }
            _ => converted,
        }
    }
}

impl From<KeysError> for CliError {
    fn from(error: KeysError) -> CliError {
        match error {
            KeysError::Write { .. } => CliError::failed(error),
            _ => CliError::bad_input(error),
        }
    }
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> ExitCode {
        ExitCode::from(exit as u8)
    }
}
