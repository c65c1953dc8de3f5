//! An answer that is shared for a moment, so that many who ask cost the leader no more than one.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;

/// The answer to the last question. One question is asked at a time.
pub(crate) struct Recent<Q, A> {
    fresh_for: Duration,
    last: Mutex<Option<(Q, Instant, A)>>,
}

impl<Q: PartialEq, A: Clone> Recent<Q, A> {
    pub fn new(fresh_for: Duration) -> Self {
        Recent { fresh_for, last: Mutex::new(None) }
    }

    pub async fn get(&self, question: Q, ask: impl Future<Output = A>) -> A {
        let mut last = self.last.lock().await;
        match &*last {
            Some((asked, at, answer)) if *asked == question && at.elapsed() < self.fresh_for => {
                answer.clone()
            }
            _ => {
                let answer = ask.await;
                last.insert((question, Instant::now(), answer)).2.clone()
            }
        }
    }
}
