//! The flags that say where the cluster is and which keys to use, and the ways to run a command
//! against it.
//!
//! The `run_*` methods differ in which key they use, and in what they report if a signal interrupts
//! the command: a failure if nothing can have changed, and otherwise an unknown outcome.

use std::ffi::OsString;
use std::path::Path;
use std::time::Duration;

use lazyjoin_client::Client;
use lazyjoin_model::Address;
use lazyjoin_wire::{Role, Security, Token};

use crate::outcome::{CliError, CliResult, Exit};
use crate::process;

#[derive(clap::Args)]
pub struct Cluster {
    /// The coordinators' addresses
    #[arg(long, global = true, env = "LAZYJOIN_COORDINATORS", value_name = "HOST:PORT,...")]
    coordinators: Option<String>,
    /// The folder that `lazyjoin keygen` made
    #[arg(long, global = true, env = "LAZYJOIN_KEYS", value_name = "DIR")]
    keys: Option<OsString>,
    /// Use no TLS, and trust anyone who can connect
    #[arg(long, global = true)]
    pub insecure: bool,
}

impl Cluster {
    /// An empty variable counts as unset.
    pub fn is_configured(&self) -> bool {
        self.coordinators.as_ref().is_some_and(|list| !list.trim().is_empty())
    }

    pub fn coordinators(&self) -> CliResult<Vec<Address>> {
        let Some(list) = self.coordinators.as_ref().filter(|_| self.is_configured()) else {
            return Err(CliError::bad_input(
                "no cluster is configured; pass --coordinators or set LAZYJOIN_COORDINATORS \
                 (`lazyjoin local` starts a cluster on this machine)",
            ));
        };
        let parse = |text| {
            parse_address(text).map_err(|problem| {
                CliError::bad_input(format!(
                    "`{text}` in --coordinators is not an address: {problem}"
                ))
            })
        };
        list.trim_end_matches(',').split(',').map(parse).collect()
    }

    /// The same coordinators, with the keys in another folder.
    pub fn with_keys(&self, folder: &Path) -> Cluster {
        Cluster {
            coordinators: self.coordinators.clone(),
            keys: Some(folder.into()),
            insecure: false,
        }
    }

    pub fn security(&self, role: Role) -> CliResult<Security> {
        match self.insecure {
            true => Ok(Security::insecure()),
            false => Ok(Security::load(self.key_folder()?, role)?),
        }
    }

    fn client_security(&self, role: Role) -> CliResult<Security> {
        match self.insecure {
            true => Ok(Security::insecure()),
            false => Ok(Security::load_for_client(self.key_folder()?, role)?),
        }
    }

    pub fn key_folder(&self) -> CliResult<&Path> {
        match self.keys.as_ref().filter(|keys| !keys.is_empty()) {
            _ if self.insecure => Err(CliError::bad_input("there are no keys under --insecure")),
            Some(keys) => Ok(Path::new(keys)),
            None => Err(CliError::bad_input(
                "no keys are configured; pass --keys or set LAZYJOIN_KEYS to a folder made by \
                 `lazyjoin keygen`, or pass --insecure to run without TLS",
            )),
        }
    }

    /// A coordinator without `page.token` still works, so a missing token is only a warning.
    pub fn warn_if_page_is_closed(&self) {
        if let Ok(Err(error)) = self.key_folder().map(Token::load) {
            tracing::warn!(%error, "the page is closed");
        }
    }

    /// If no coordinator answers, the address is probably wrong, so the client gives up early. A
    /// user who passes `--stall-timeout` expects outages, and gets the whole of that time.
    pub fn client(&self, given_stall_timeout: Option<Duration>) -> CliResult<Client> {
        let client = Client::new(self.coordinators()?, self.client_security(Role::Client)?);
        Ok(if given_stall_timeout.is_some() { client.with_full_timeout() } else { client })
    }

    /// Runs a command that changes nothing on the cluster.
    pub fn run_query(&self, command: impl AsyncFnOnce(&Client) -> CliResult) -> CliResult {
        self.run_read(None, command)
    }

    /// As [`Cluster::run_query`], for a command that takes `--stall-timeout`.
    pub fn run_read(
        &self,
        given_stall_timeout: Option<Duration>,
        command: impl AsyncFnOnce(&Client) -> CliResult,
    ) -> CliResult {
        run(self.client(given_stall_timeout)?, command, CliError::interrupted())
    }

    /// Runs a command whose request may take effect even if a signal interrupts it.
    pub fn run_change(&self, command: impl AsyncFnOnce(&Client) -> CliResult) -> CliResult {
        run(self.client(None)?, command, outcome_unknown())
    }

    /// As [`Cluster::run_change`], with the nodes' own keys.
    pub fn run_as_operator(&self, command: impl AsyncFnOnce(&Client) -> CliResult) -> CliResult {
        let client = Client::new(self.coordinators()?, self.client_security(Role::Node)?);
        run(client, command, outcome_unknown())
    }
}

fn outcome_unknown() -> CliError {
    CliError::new(Exit::Unknown, "interrupted; run it again to be sure")
}

pub fn run(
    client: Client,
    command: impl AsyncFnOnce(&Client) -> CliResult,
    on_signal: CliError,
) -> CliResult {
    process::run(1, async |signal| {
        signal.run_until_cancelled(command(&client)).await.unwrap_or(Err(on_signal))
    })
}

pub fn parse_address(text: &str) -> Result<Address, &'static str> {
    match text.trim().rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => {
            Ok(Address(text.trim().to_owned()))
        }
        _ => Err("write HOST:PORT, such as 10.0.0.1:7400"),
    }
}
