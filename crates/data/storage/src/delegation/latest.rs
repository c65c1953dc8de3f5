//! Lets many requests to a store share one request to a catalog.

use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::Result;

/// The last answer, and when it was asked for. A failure is shared too, or each caller would wait out its own.
pub(super) struct Latest<T>(Mutex<Option<(Instant, Result<T>)>>);

impl<T> Default for Latest<T> {
    fn default() -> Latest<T> {
        Latest(Mutex::new(None))
    }
}

impl<T: Clone> Latest<T> {
    /// An answer that was asked for no earlier than `since`.
    pub async fn since(&self, since: Instant, ask: impl Future<Output = Result<T>>) -> Result<T> {
        let mut latest = self.0.lock().await;
        match &*latest {
            Some((asked_at, answer)) if *asked_at >= since => answer.clone(),
            _ => latest.insert((Instant::now(), ask.await)).1.clone(),
        }
    }
}
