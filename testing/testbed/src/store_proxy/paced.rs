//! A body that is counted, and that flows no faster than one connection to the store.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use hyper::body::{Body, Bytes, Frame, Incoming, SizeHint};
use tokio::time::{Instant, Sleep, sleep};

/// A body may catch up by this much after a late timer, but saves up no more while it is idle.
const CREDIT_MAX: Duration = Duration::from_millis(10);

pub(super) struct Paced {
    body: Incoming,
    bytes_per_second: f64,
    count: Box<dyn Fn(u64) + Send>,
    /// A frame that has arrived, and is passed on when it is `due`.
    held: Option<Frame<Bytes>>,
    due: Pin<Box<Sleep>>,
    has_begun: bool,
}

impl Paced {
    pub fn new(
        body: Incoming,
        bytes_per_second: f64,
        count: impl Fn(u64) + Send + 'static,
    ) -> Self {
        let (count, due) = (Box::new(count), Box::pin(sleep(Duration::ZERO)));
        Self { body, bytes_per_second, count, held: None, due, has_begun: false }
    }
}

impl Body for Paced {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        if self.held.is_none() {
            let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(context)?) else {
                return Poll::Ready(None);
            };
            let bytes = frame.data_ref().map_or(0, Bytes::len);
            (self.count)(bytes as u64);
            let from = match std::mem::replace(&mut self.has_begun, true) {
                true => self.due.deadline().max(Instant::now() - CREDIT_MAX),
                false => Instant::now(),
            };
            let due = from + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
            self.due.as_mut().reset(due);
            self.held = Some(frame);
        }
        if self.due.deadline() > Instant::now() {
            ready!(self.due.as_mut().poll(context));
        }
        Poll::Ready(self.held.take().map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.held.is_none() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let held = self.held.as_ref().and_then(Frame::data_ref).map_or(0, Bytes::len) as u64;
        let rest = self.body.size_hint().exact();
        rest.map(|rest| SizeHint::with_exact(rest + held)).unwrap_or_default()
    }
}
