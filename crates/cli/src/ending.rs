//! The two ways in which a command ends.

use std::fmt::Display;
use std::process::ExitCode;

use lazyjoin_model::Failure;
use lazyjoin_wire::KeysError;
use serde_json::{Value, json};

/// A command's result, for people and for programs.
pub struct Report {
    pub text: String,
    pub json: Value,
}

impl Report {
    /// For a command that runs until it is told to stop.
    pub fn stopped() -> Report {
        Report { text: String::new(), json: json!({ "state": "stopped" }) }
    }
}

/// Why a command did not succeed.
#[derive(Debug)]
pub struct Stop {
    pub exit: Exit,
    pub message: String,
    pub state: &'static str,
    /// Names the cause, for programs.
    pub kind: &'static str,
    pub job: Option<String>,
}

/// Operators' scripts rely on these numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// Nothing was published.
    Failed = 1,
    BadInput = 2,
    Unknown = 3,
}

impl Stop {
    pub fn new(exit: Exit, message: impl Display) -> Stop {
        let state = if exit == Exit::Unknown { "unknown" } else { "failed" };
        let kind = if exit == Exit::BadInput { "usage" } else { "other" };
        Stop { exit, message: message.to_string(), state, kind, job: None }
    }

    pub fn failed(message: impl Display) -> Stop {
        Stop::new(Exit::Failed, message)
    }

    pub fn bad_input(message: impl Display) -> Stop {
        Stop::new(Exit::BadInput, message)
    }

    pub fn interrupted() -> Stop {
        Stop::failed("interrupted; nothing was written")
    }

    pub fn of_job(self, name: &str) -> Stop {
        Stop { job: Some(name.to_owned()), ..self }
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
        json
    }
}

/// The `state` of a job that ended in this way.
pub fn state_after(failure: &Failure) -> &'static str {
    if *failure == Failure::Cancelled { "cancelled" } else { "failed" }
}

impl From<lazyjoin_client::Error> for Stop {
    fn from(error: lazyjoin_client::Error) -> Stop {
        let exit = match &error {
            error if error.is_in_doubt() => Exit::Unknown,
            error if error.is_bad_input() => Exit::BadInput,
            _ => Exit::Failed,
        };
        let stop = Stop { kind: error.kind(), ..Stop::new(exit, &error) };
        match error {
            lazyjoin_client::Error::Failed(failure) => {
                Stop { state: state_after(&failure), ..stop }
            }
            _ => stop,
        }
    }
}

impl From<KeysError> for Stop {
    fn from(error: KeysError) -> Stop {
        match error {
            KeysError::Write { .. } => Stop::failed(error),
            _ => Stop::bad_input(error),
        }
    }
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> ExitCode {
        ExitCode::from(exit as u8)
    }
}
