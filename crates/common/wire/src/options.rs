//! Every socket option and system limit that lazyjoin sets.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::Purpose;

/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;

/// Keepalive only frees the sockets of peers that have vanished. Heartbeats detect failures.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(15));

/// Data connections are many, and are closed when idle anyway. Frequent probes on a thousand of
/// them would fill a slow link.
const DATA_KEEPALIVE: TcpKeepalive = KEEPALIVE.with_time(Duration::from_secs(900));

/// Raises this process's limit on open files as far as it is allowed, and returns the new limit.
/// Call it before [`Listener::bind`](crate::Listener::bind), which budgets from the limit.
pub fn raise_descriptor_limit() -> u64 {
    rlimit::increase_nofile_limit(1 << 20).unwrap_or_else(|_| descriptor_limit())
}

/// How many files and sockets this process may have open.
pub fn descriptor_limit() -> u64 {
    rlimit::Resource::NOFILE.get_soft().unwrap_or(1024)
}

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub(crate) fn tune(stream: &TcpStream, purpose: Purpose) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    let is_data = purpose == Purpose::Data;
    socket.set_tcp_keepalive(if is_data { &DATA_KEEPALIVE } else { &KEEPALIVE })?;
    if is_data {
        tune_for_bulk(&socket);
    }
    Ok(())
}

/// Without this, the kernel would accept megabytes at the link's full rate, in spite of a cap.
///
/// The buffer always holds two segments, which on loopback are tens of kilobytes each. A sender whose
/// segment does not fit in the window sends only when a timer fires, five times a second.
pub(crate) fn limit_receive_buffer(stream: &TcpStream, bytes: usize) {
    let socket = SockRef::from(stream);
    let segment_bytes = socket.tcp_mss().unwrap_or_default() as usize;
    socket.set_recv_buffer_size(bytes.max(2 * segment_bytes)).ok();
}

/// Both options are only optimizations, so it does not matter if the host forbids them.
#[cfg(target_os = "linux")]
fn tune_for_bulk(socket: &SockRef<'_>) {
    /// With little unsent data in the kernel, bytes written are close to bytes really sent.
    const UNSENT_BYTES_MAX: u32 = 64 * 1024;
    socket.set_tcp_notsent_lowat(UNSENT_BYTES_MAX).ok();
    socket.set_tcp_congestion(b"cubic").ok();
}

#[cfg(not(target_os = "linux"))]
fn tune_for_bulk(_: &SockRef<'_>) {}

#[cfg(target_os = "linux")]
pub(crate) fn unacknowledged_bytes(stream: &TcpStream) -> usize {
    let (descriptor, mut bytes) = (std::os::fd::AsRawFd::as_raw_fd(stream), 0 as libc::c_int);
    // SAFETY: the descriptor is open, and this request writes one `int`.
    unsafe { libc::ioctl(descriptor, libc::TIOCOUTQ, &raw mut bytes) };
    bytes as usize
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn unacknowledged_bytes(_: &TcpStream) -> usize {
    0
}

/// Keeps a blocking thread of this runtime from ending. When the system refuses a thread, Tokio
/// queues the work if it has such a thread, and otherwise panics.
pub async fn keep_a_blocking_thread() {
    let (_running, ended) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || ended.recv());
    loop {
        tokio::time::sleep(std::time::Duration::from_secs(4)).await;
        // Only new work makes Tokio ask again for a thread, which then does what is queued.
        tokio::task::spawn_blocking(|| ());
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// The sender's segments grow with the window that it has seen before the limit is set.
    #[tokio::test]
    async fn a_limited_buffer_holds_a_whole_segment_of_the_sender() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut receiver, _) = listener.accept().await.unwrap();
        let (sent, mut received) = (vec![0; 1 << 20], vec![0; 1 << 20]);
        tokio::try_join!(sender.write_all(&sent), receiver.read_exact(&mut received)).unwrap();
        limit_receive_buffer(&receiver, 16 << 10);
        let segment_bytes = SockRef::from(&sender).tcp_mss().unwrap() as usize;
        assert!(SockRef::from(&receiver).recv_buffer_size().unwrap() >= segment_bytes);
    }
}
