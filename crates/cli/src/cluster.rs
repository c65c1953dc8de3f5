//! Where the cluster is, and how to prove ourselves to it.

use std::ffi::OsString;
use std::time::Duration;

use lazyjoin_client::Client;
use lazyjoin_model::Address;
use lazyjoin_web::Access;
use lazyjoin_wire::{Role, Security, Token};

use crate::ending::{Exit, Report, Stop};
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

    pub fn coordinators(&self) -> Result<Vec<Address>, Stop> {
        let Some(list) = self.coordinators.as_ref().filter(|_| self.is_configured()) else {
            return Err(Stop::bad_input(
                "no cluster is configured; pass --coordinators or set LAZYJOIN_COORDINATORS \
                 (`lazyjoin local` starts a cluster on this machine)",
            ));
        };
        let parse = |text| {
            parse_address(text).map_err(|problem| {
                Stop::bad_input(format!("`{text}` in --coordinators is no address: {problem}"))
            })
        };
        list.trim_end_matches(',').split(',').map(parse).collect()
    }

    pub fn security(&self, role: Role) -> Result<Security, Stop> {
        match self.keys.as_ref().filter(|keys| !keys.is_empty()) {
            _ if self.insecure => Ok(Security::insecure()),
            Some(keys) => Ok(Security::load(keys, role)?),
            None => Err(Stop::bad_input(
                "no keys are configured; pass --keys or set LAZYJOIN_KEYS to a folder made by \
                 `lazyjoin keygen`, or pass --insecure to run without TLS",
            )),
        }
    }

    /// A coordinator whose keys lack the token is of use all the same, so that only earns a warning.
    pub fn page_access(&self) -> Access {
        let Some(keys) = self.keys.as_ref().filter(|_| !self.insecure) else {
            return Access::Anyone;
        };
        Token::load(keys).map(Access::Holders).unwrap_or_else(|error| {
            tracing::warn!(%error, "the page is closed");
            Access::Nobody
        })
    }

    /// Silence most often means a wrong address. But whoever gives a patience expects outages.
    pub fn client(&self, given_patience: Option<Duration>) -> Result<Client, Stop> {
        let client = Client::new(self.coordinators()?, self.security(Role::Client)?);
        Ok(if given_patience.is_some() { client.waiting_out_silence() } else { client })
    }

    /// Runs a command that publishes nothing if a signal stops it.
    pub fn ask(
        &self,
        command: impl AsyncFnOnce(&Client) -> Result<Report, Stop>,
    ) -> Result<Report, Stop> {
        self.read(None, command)
    }

    /// As [`Cluster::ask`], for a command that takes `--patience`.
    pub fn read(
        &self,
        given_patience: Option<Duration>,
        command: impl AsyncFnOnce(&Client) -> Result<Report, Stop>,
    ) -> Result<Report, Stop> {
        run(self.client(given_patience)?, command, Stop::interrupted())
    }

    /// Runs a command whose request may land though a signal stops it.
    pub fn change(
        &self,
        command: impl AsyncFnOnce(&Client) -> Result<Report, Stop>,
    ) -> Result<Report, Stop> {
        run(self.client(None)?, command, in_doubt())
    }

    /// As [`Cluster::change`], with the nodes' own keys.
    pub fn operate(
        &self,
        command: impl AsyncFnOnce(&Client) -> Result<Report, Stop>,
    ) -> Result<Report, Stop> {
        run(Client::new(self.coordinators()?, self.security(Role::Node)?), command, in_doubt())
    }
}

fn in_doubt() -> Stop {
    Stop::new(Exit::Unknown, "interrupted; run it again to be sure")
}

fn run(
    client: Client,
    command: impl AsyncFnOnce(&Client) -> Result<Report, Stop>,
    on_signal: Stop,
) -> Result<Report, Stop> {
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
