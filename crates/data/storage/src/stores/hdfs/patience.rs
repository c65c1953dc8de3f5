//! Gets past a data node that hangs, for which the library would wait a minute on every connection.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};

/// A try is late once it has taken so many times as long as the last that answered. A cluster that is merely
/// slow thus gets few further tries.
const LATE_FACTOR: u32 = 4;

#[derive(Debug)]
pub(super) struct Patience {
    least: Duration,
    last_answer: Mutex<Duration>,
}

impl Patience {
    pub fn new(least: Duration) -> Patience {
        Patience { least, last_answer: Mutex::default() }
    }

    /// Begins the next of `tries` whenever those before it are late, and returns the first outcome.
    pub async fn first_answer<T, E>(
        &self,
        tries: impl Iterator<Item = impl Future<Output = Result<T, E>>>,
    ) -> Result<T, E> {
        let last_answer = || self.last_answer.lock().unwrap_or_else(PoisonError::into_inner);
        let mut running = FuturesUnordered::new();
        for attempt in tries {
            let (began_at, wait) = (Instant::now(), self.least.max(*last_answer() * LATE_FACTOR));
            running.push(
                async move { attempt.await.inspect(|_| *last_answer() = began_at.elapsed()) },
            );
            if let Ok(Some(outcome)) = timeout(wait, running.next()).await {
                return outcome;
            }
        }
        running.next().await.expect("there is at least one try")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_try_that_hangs_is_overtaken_and_a_slow_cluster_gets_no_further_tries() {
        let patience = Patience::new(Duration::from_secs(2));
        // Returns the winner, and how many tries began.
        let race = async |seconds: [u64; 4]| {
            let mut begun = 0;
            let tries = (0..4).inspect(|_| begun += 1).map(async |number| {
                tokio::time::sleep(Duration::from_secs(seconds[number])).await;
                Ok::<_, ()>(number)
            });
            (patience.first_answer(tries).await.unwrap(), begun)
        };
        assert_eq!(race([60, 60, 0, 0]).await, (2, 3));
        assert_eq!(race([5; 4]).await, (0, 3));
        assert_eq!(race([5; 4]).await, (0, 1));
    }
}
