//! Reaching a node's `--http` port from this machine's own network, wherever the node is.

use std::io;
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use super::{Cluster, Node};
use crate::Result;
use crate::error::Doing;
use crate::network::Protocol;

const ACCEPT_GAP: Duration = Duration::from_millis(10);
/// Browsers open connections that they never use.
const SILENCE_MAX: Duration = Duration::from_secs(10);

/// A port on loopback that forwards to a node. It can outlive a cluster, and then forward to the
/// next.
pub struct Relay {
    listener: TcpListener,
    address: SocketAddr,
}

impl Relay {
    pub fn bind() -> Result<Relay> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).doing("listen on loopback")?;
        listener.set_nonblocking(true).doing("listen on loopback")?;
        Ok(Relay { address: listener.local_addr().doing("listen on loopback")?, listener })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Carries connections to `node` for as long as `work` takes.
    pub fn during<T>(&self, cluster: &Cluster, node: Node, work: impl FnOnce() -> T) -> T {
        thread::scope(|scope| {
            let (_stop_on_drop, stop) = mpsc::channel::<()>();
            scope.spawn(move || {
                while stop.recv_timeout(ACCEPT_GAP) == Err(RecvTimeoutError::Timeout) {
                    if let Ok((visitor, _)) = self.listener.accept()
                        && let Ok(served) = cluster.connect_http(node)
                    {
                        scope.spawn(move || splice(&visitor, &served));
                    }
                }
            });
            work()
        })
    }
}

impl Cluster {
    /// Connects to a node's `--http` port from the clients' host.
    pub fn connect_http(&self, node: Node) -> Result<TcpStream> {
        let address = self.http_address(node);
        let Some(network) = self.network() else {
            return TcpStream::connect(address).doing("connect for HTTP");
        };
        let socket = network.socket(self.client_host(), Protocol::Tcp)?;
        socket.connect_timeout(&address.into(), SILENCE_MAX).doing("connect for HTTP")?;
        Ok(socket.into())
    }
}

/// Copies bytes both ways until one side closes, which a node does after its one response.
fn splice(visitor: &TcpStream, node: &TcpStream) {
    let copy = |mut from: &TcpStream, mut to: &TcpStream| {
        from.set_nonblocking(false).and_then(|()| from.set_read_timeout(Some(SILENCE_MAX))).ok();
        io::copy(&mut from, &mut to).ok();
        to.shutdown(Shutdown::Both).ok();
    };
    thread::scope(|scope| {
        scope.spawn(|| copy(visitor, node));
        copy(node, visitor);
    });
}
