//! A metered TCP stream that can be shared, and that holds no buffer while it is idle.

use std::io::{self, IoSlice};
use std::net::Shutdown;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, Bytes};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::cap::Turns;
use crate::{Cap, Meter, Purpose, options};

/// rustls asks for 4 KiB at a time, which would be a system call each.
const READ_AHEAD_BYTES: usize = 32 * 1024;
/// Whoever dials gets the long answers, and has few connections that are reading at once.
const DIALER_READ_AHEAD_BYTES: usize = 68 * 1024;
pub(crate) const UNLIMITED: usize = usize::MAX;

pub(crate) struct Socket {
    stream: TcpStream,
    meter: Mutex<Option<Meter>>,
    cap: OnceLock<Box<CapTurns>>,
    /// How much more a [`SocketIo`] may read, or [`UNLIMITED`].
    allowance_bytes: AtomicUsize,
}

struct CapTurns {
    read: Mutex<Turns>,
    write: Mutex<Turns>,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Arc<Self> {
        let allowance_bytes = UNLIMITED.into();
        Arc::new(Self { stream, meter: Mutex::new(None), cap: OnceLock::new(), allowance_bytes })
    }

    pub fn io(self: &Arc<Self>) -> SocketIo {
        SocketIo { socket: self.clone(), ahead: Bytes::new(), ahead_bytes_max: READ_AHEAD_BYTES }
    }

    pub fn dialer_io(self: &Arc<Self>) -> SocketIo {
        SocketIo { ahead_bytes_max: DIALER_READ_AHEAD_BYTES, ..self.io() }
    }

    /// Makes a [`SocketIo`] fall silent once it has read this many more bytes. An error would not
    /// do, because rustls reads on past the end of a handshake, into the first request.
    pub fn allow_reading(&self, bytes: usize) {
        self.allowance_bytes.store(bytes, Relaxed);
    }

    pub fn tune(&self, purpose: Purpose) -> io::Result<()> {
        options::tune(&self.stream, purpose)
    }

    pub fn attach_meter(&self, meter: Meter) {
        *self.meter() = Some(meter);
    }

    pub fn attach_cap(&self, cap: &Cap) {
        self.cap.get_or_init(|| {
            options::limit_receive_buffer(&self.stream, cap.receive_buffer_bytes());
            let [read, write] = cap.turns().map(Mutex::new);
            Box::new(CapTurns { read, write })
        });
    }

    pub fn stop_writing(&self) -> io::Result<()> {
        SockRef::from(&self.stream).shutdown(Shutdown::Write)
    }

    /// Closes the connection in both directions, so that whoever is using it gets an error.
    pub fn hang_up(&self) {
        SockRef::from(&self.stream).shutdown(Shutdown::Both).ok();
    }

    /// Reads exactly `N` bytes without reading ahead, since what follows belongs to TLS.
    pub async fn read_exactly<const N: usize>(&self) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        let mut rest = &mut bytes[..];
        while !rest.is_empty() {
            if std::future::poll_fn(|cx| self.poll_read(cx, &mut rest)).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(bytes)
    }

    /// How many bytes, up to `N`, the kernel holds now, whether or not the runtime has noticed.
    pub fn bytes_waiting<const N: usize>(&self) -> usize {
        SockRef::from(&self.stream).peek(&mut [std::mem::MaybeUninit::uninit(); N]).unwrap_or(0)
    }

    fn meter(&self) -> MutexGuard<'_, Option<Meter>> {
        self.meter.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn poll_read(&self, cx: &mut Context<'_>, into: &mut impl BufMut) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.stream.poll_read_ready(cx))?;
            let read = match self.cap.get().map(|cap| &cap.read) {
                None => self.stream.try_read_buf(into),
                Some(turns) => ready!(in_turn(turns, cx, into.remaining_mut(), |allowed| {
                    self.stream.try_read_buf(&mut (&mut *into).limit(allowed))
                })),
            };
            if let Some(bytes) = unless_blocked(read)? {
                self.meter().iter().for_each(|meter| meter.count(bytes, 0));
                return Poll::Ready(Ok(bytes));
            }
        }
    }

    fn poll_write(&self, cx: &mut Context<'_>, from: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.stream.poll_write_ready(cx))?;
            let written = match self.cap.get().map(|cap| &cap.write) {
                None => self.stream.try_write_vectored(from),
                Some(turns) => {
                    let first =
                        from.iter().find(|slice| !slice.is_empty()).map_or(&[][..], |it| it);
                    ready!(in_turn(turns, cx, first.len(), |allowed| {
                        self.stream.try_write(&first[..allowed.min(first.len())])
                    }))
                }
            };
            if let Some(bytes) = unless_blocked(written)? {
                self.meter().iter().for_each(|meter| meter.count(0, bytes));
                return Poll::Ready(Ok(bytes));
            }
        }
    }
}

/// Waits for a turn under the cap, and calls `transfer` with the number of bytes that it allows.
fn in_turn(
    turns: &Mutex<Turns>,
    cx: &mut Context<'_>,
    wanted_bytes: usize,
    transfer: impl FnOnce(usize) -> io::Result<usize>,
) -> Poll<io::Result<usize>> {
    let mut turns = turns.lock().unwrap_or_else(PoisonError::into_inner);
    let moved = transfer(ready!(turns.poll_turn(cx, wanted_bytes)));
    turns.spend(*moved.as_ref().unwrap_or(&0));
    Poll::Ready(moved)
}

fn unless_blocked(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

/// Tells whether a connection's sent bytes have been acknowledged, without keeping it open.
pub struct Unacknowledged(pub(crate) Weak<Socket>);

impl Unacknowledged {
    pub fn is_open(&self) -> bool {
        self.0.strong_count() > 0
    }

    pub fn bytes(&self) -> usize {
        self.0.upgrade().map_or(0, |socket| options::unacknowledged_bytes(&socket.stream))
    }

    /// Whether the peer's kernel has acknowledged every byte. Not if the connection is closed.
    pub fn is_empty(&self) -> bool {
        self.0.upgrade().is_some_and(|socket| options::unacknowledged_bytes(&socket.stream) == 0)
    }
}

pub(crate) struct SocketIo {
    socket: Arc<Socket>,
    ahead: Bytes,
    ahead_bytes_max: usize,
}

impl AsyncRead for SocketIo {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match self.socket.allowance_bytes.load(Relaxed) {
            UNLIMITED => {}
            0 => return Poll::Pending,
            allowed => {
                let read = ready!(self.socket.poll_read(cx, &mut into.limit(allowed)))?;
                self.socket.allow_reading(allowed - read);
                return Poll::Ready(Ok(()));
            }
        }
        if self.ahead.is_empty() {
            if into.remaining() >= READ_AHEAD_BYTES {
                return self.socket.poll_read(cx, into).map_ok(drop);
            }
            ready!(self.socket.stream.poll_read_ready(cx))?;
            let mut ahead = Vec::with_capacity(self.ahead_bytes_max);
            ready!(self.socket.poll_read(cx, &mut ahead))?;
            self.ahead = ahead.into();
        }
        let bytes = self.ahead.len().min(into.remaining());
        into.put_slice(&self.ahead[..bytes]);
        self.ahead.advance(bytes);
        if self.ahead.is_empty() {
            self.ahead = Bytes::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for SocketIo {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        from: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.socket.poll_write(cx, &[IoSlice::new(from)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        from: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.socket.poll_write(cx, from)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.socket.stop_writing())
    }
}

/// A socket with or without TLS over it.
pub(crate) trait Transport: AsyncRead + AsyncWrite + Unpin + Send + Sync {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send + Sync> Transport for T {}
