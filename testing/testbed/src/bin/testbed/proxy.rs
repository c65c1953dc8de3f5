//! The store's proxy as a process, since only a process can enter a host of the shaped network.

use std::io::{BufRead, BufReader, PipeReader, PipeWriter, Write, pipe, stdin};
use std::net::SocketAddr;

use anyhow::Result;
use lazyjoin_testbed::network::{Host, Network};
use lazyjoin_testbed::store_proxy::{StoreCounts, StoreLimits, StoreProxy};
use lazyjoin_testbed::{Process, SeaweedFs};

const PORT: u16 = 8400;

#[derive(clap::Args)]
pub struct ProxyOptions {
    /// The address of the S3 server.
    server: SocketAddr,
    #[arg(long, default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// JSON with the limits that differ from S3's.
    #[arg(long, default_value = "{}")]
    limits: String,
}

/// Prints the proxy's address, and then its counts for each line of the standard input, until that ends.
pub fn serve(ProxyOptions { server, listen, limits }: ProxyOptions) -> Result<()> {
    let proxy = StoreProxy::start(listen, server, serde_json::from_str(&limits)?)?;
    println!("{}", proxy.address());
    for _ in stdin().lines().map_while(Result::ok) {
        println!("{}", serde_json::to_string(&proxy.counts())?);
    }
    Ok(())
}

/// A proxy before the SeaweedFS server of the same host. Dropping it kills it.
pub struct HostedProxy {
    requests: PipeWriter,
    replies: BufReader<PipeReader>,
    _process: Process,
}

impl HostedProxy {
    pub fn start(network: &Network, host: Host, limits: StoreLimits) -> Result<Self> {
        let ((stdin, requests), (replies, stdout)) = (pipe()?, pipe()?);
        let mut command = network.command(host, "/proc/self/exe");
        command.args(["store-proxy", &SeaweedFs::address(host).to_string()]);
        command.args(["--listen", &Self::address(host).to_string()]);
        command.args(["--limits", &serde_json::to_string(&limits)?]).stdin(stdin).stdout(stdout);
        let mut proxy =
            Self { _process: Process::spawn(command)?, requests, replies: BufReader::new(replies) };
        proxy.read_line()?.trim().parse::<SocketAddr>()?;
        Ok(proxy)
    }

    pub fn address(host: Host) -> SocketAddr {
        (Network::address(host), PORT).into()
    }

    pub fn counts(&mut self) -> Result<StoreCounts> {
        writeln!(self.requests)?;
        Ok(serde_json::from_str(&self.read_line()?)?)
    }

    fn read_line(&mut self) -> Result<String> {
        let mut line = String::new();
        self.replies.read_line(&mut line)?;
        Ok(line)
    }
}
