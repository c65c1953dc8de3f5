//! Keeps transfers moving when a store throttles or loses requests.
//!
//! The parts of uploads keep [one pace](Pace), their small requests another, and ranged reads a third. One
//! that is throttled is sent again for minutes.
//! The library's own retries last seconds, know nothing of each other, and cannot complete an upload twice.
//!
//! Those requests, and all other reads and listings, are hedged once they have gone silent: they are sent a
//! second time, and the first answer counts. Commits and flags are not, since they must not land twice.

use std::pin::pin;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::Fuse;
use http::{HeaderValue, Method, StatusCode, header};
use object_store::client::{
    HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::pace::Pace;
use crate::steps::{counting_steps, step};

/// A signature is good for 15 minutes.
const THROTTLED_MAX: Duration = Duration::from_secs(300);
/// For listings and reads of whole objects, which keep no pace.
const METADATA_THROTTLED_MAX: Duration = Duration::from_secs(10);
const METADATA_RETRY_GAP: Duration = Duration::from_millis(250);
/// A store that has accepted nothing for so long is not limiting a rate.
const OUTAGE_MIN: Duration = Duration::from_secs(2);
/// A pace narrows only as requests are accepted, so one that has not been kept for so long is forgotten.
const IDLE_MAX: Duration = Duration::from_secs(60);
/// Bytes that leave again and again only to be refused are no progress, and must not hold off the stall timeout.
const TRIES_WITH_STEPS: u32 = 3;
/// A store answers a read in about a tenth of this. It may take longer to keep a part.
const READ_SILENCE_MAX: Duration = Duration::from_secs(1);
const WRITE_SILENCE_MAX: Duration = Duration::from_secs(3);
/// A write of less, such as an index or the beginning of an upload, takes its time for the round trip.
pub(crate) const SMALL_WRITE_BYTES: u64 = 256 << 10;
/// Amazon's own clients mark a repeat so, which tells it from a new request in a server's log.
const REPEAT_HEADER: (&str, HeaderValue) =
    ("amz-sdk-request", HeaderValue::from_static("attempt=2"));
const WATCH_INTERVAL: Duration = Duration::from_millis(250);
/// Each accepted request earns one credit. So a store that is only slow gets 3% more requests, and not twice as many.
const HEDGE_CREDITS: u32 = 32;
const CREDITS_MAX: u32 = 4 * HEDGE_CREDITS;

tokio::task_local! {
    static UPLOADING: ();
}

/// Treats the requests of `work` as those of an upload. It must do no harm if one of them lands twice, or late.
pub fn uploading<F: Future>(work: F) -> impl Future<Output = F::Output> {
    UPLOADING.scope((), work)
}

#[derive(Debug)]
pub(super) struct Persistent {
    client: HttpClient,
    uploads: Arc<Queue>,
    small_writes: Arc<Queue>,
    reads: Arc<Queue>,
    credits: AtomicU32,
    /// When the store last accepted a read or an upload.
    accepted_at: Mutex<Option<Instant>>,
}

/// The requests that count against one of the store's rates.
#[derive(Debug)]
struct Queue {
    pace: Mutex<Pace>,
    /// When the last request began. The next ones wait in line for its lock.
    began_at: tokio::sync::Mutex<Instant>,
    /// Each request holds a clone while it is in flight.
    flights: Arc<()>,
}

type Outcome = Result<HttpResponse, HttpError>;

#[async_trait]
impl HttpService for Persistent {
    async fn call(&self, request: HttpRequest) -> Outcome {
        if UPLOADING.try_with(|()| ()).is_ok() {
            let is_small = (request.body().content_length() as u64) < SMALL_WRITE_BYTES;
            self.persist(if is_small { &self.small_writes } else { &self.uploads }, &request).await
        } else if request.method() == Method::GET && request.headers().contains_key(header::RANGE) {
            self.persist(&self.reads, &request).await
        } else if request.method().is_safe() {
            self.persist_while_others_pass(&request).await
        } else {
            self.client.execute(request).await
        }
    }
}

impl Persistent {
    pub fn around(client: HttpClient) -> HttpClient {
        let [uploads, small_writes, reads] =
            [Pace::UPLOADS, Pace::SMALL_WRITES, Pace::READS].map(Queue::new);
        let (credits, accepted_at) = (CREDITS_MAX.into(), None.into());
        HttpClient::new(Persistent { client, uploads, small_writes, reads, credits, accepted_at })
    }

    fn accepted_at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.accepted_at.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// One failed read of a log makes its caller read the whole log again, and so exceed the store's rate again.
    async fn persist_while_others_pass(&self, request: &HttpRequest) -> Outcome {
        let first_at = Instant::now();
        let mut response = self.hedged(request, true).await?;
        while is_throttling(response.status())
            && first_at.elapsed() < METADATA_THROTTLED_MAX
            && self.accepted_at().is_some_and(|it| it.elapsed() < OUTAGE_MIN)
        {
            sleep(METADATA_RETRY_GAP).await;
            response = self.hedged(request, false).await?;
        }
        Ok(response)
    }

    async fn persist(&self, queue: &Arc<Queue>, request: &HttpRequest) -> Outcome {
        let (first_at, mut tries) = (Instant::now(), 0);
        loop {
            // A caller may stop polling one request while it awaits another. The line must move on meanwhile.
            let turn = AbortOnDropHandle::new(tokio::spawn(queue.clone().take_turn())).await;
            let (gap, began_at) =
                turn.map_err(|it| HttpError::new(HttpErrorKind::Interrupted, it))?;
            let flight = queue.flights.clone();
            let in_flight = || Arc::strong_count(&flight) as u32 - 1;
            let in_flight_before = in_flight();
            tries += 1;
            let response = match completes_an_upload(request) {
                true => self.client.execute(request.clone()).await?,
                false => self.hedged(request, tries <= TRIES_WITH_STEPS).await?,
            };
            let status = response.status();
            if status.is_success() {
                queue.pace().note_accepted();
            }
            if !is_throttling(status) || first_at.elapsed() >= THROTTLED_MAX {
                return Ok(response);
            }
            queue.pace().note_throttled(gap, began_at.elapsed(), in_flight().max(in_flight_before));
            if Arc::ptr_eq(queue, &self.small_writes) {
                self.uploads.pace().note_warning(began_at.elapsed());
            }
            tracing::debug!(%status, tries, gap = ?queue.pace().gap(), "the store throttles");
        }
    }

    /// With `takes_steps`, the caller sees a step whenever some of the body has left.
    async fn hedged(&self, request: &HttpRequest, takes_steps: bool) -> Outcome {
        let moves = Arc::new(AtomicU64::new(0));
        let send = |request| counting_steps(&moves, self.client.execute(request));
        let (mut first, mut second) = (pin!(send(request.clone())), pin!(Fuse::terminated()));
        let silence_max =
            if request.method().is_safe() { READ_SILENCE_MAX } else { WRITE_SILENCE_MAX };
        let (mut moved_at, mut is_hedged) = (Instant::now(), false);
        let response = loop {
            tokio::select! {
                outcome = &mut first => break outcome?,
                outcome = &mut second => match outcome as Outcome {
                    Ok(response) if response.status().is_success() => break response,
                    // The first may yet succeed.
                    _ => {}
                },
                () = sleep(WATCH_INTERVAL) => {}
            }
            if moves.swap(0, Relaxed) > 0 {
                moved_at = Instant::now();
                takes_steps.then(step);
            }
            let spend = |credits: u32| credits.checked_sub(HEDGE_CREDITS);
            if !is_hedged
                && moved_at.elapsed() >= silence_max
                && self.credits.fetch_update(Relaxed, Relaxed, spend).is_ok()
            {
                let mut repeat = request.clone();
                repeat.headers_mut().insert(REPEAT_HEADER.0, REPEAT_HEADER.1);
                second.set(send(repeat).fuse());
                is_hedged = true;
            }
        };
        let earn = |credits| (credits < CREDITS_MAX).then_some(credits + 1);
        if response.status().is_success() {
            self.credits.fetch_update(Relaxed, Relaxed, earn).ok();
            *self.accepted_at() = Some(Instant::now());
        }
        Ok(response)
    }
}

impl Queue {
    fn new(pace: Pace) -> Arc<Queue> {
        Queue { pace: pace.into(), began_at: Instant::now().into(), flights: Arc::default() }.into()
    }

    fn pace(&self) -> MutexGuard<'_, Pace> {
        self.pace.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the gap that was kept, and the time.
    async fn take_turn(self: Arc<Self>) -> (Duration, Instant) {
        let mut began_at = self.began_at.lock().await;
        if began_at.elapsed() >= IDLE_MAX {
            self.pace().forget();
        }
        loop {
            let (gap, now) = (self.pace().gap(), Instant::now());
            if now >= *began_at + gap {
                *began_at = now;
                return (gap, now);
            }
            sleep_until(*began_at + gap).await;
        }
    }
}

fn is_throttling(status: StatusCode) -> bool {
    matches!(status, StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS)
}

/// Such a request may rightly be silent for long, while the store joins the parts.
fn completes_an_upload(request: &HttpRequest) -> bool {
    let query = request.uri().query().unwrap_or_default();
    request.method() == Method::POST && query.contains("uploadId=")
        || query.contains("comp=blocklist")
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};

    use super::*;

    /// Its script gives the nth request, which comes at some second, the seconds that it takes and its status.
    struct Store<Script> {
        script: Mutex<Script>,
        requests: Arc<AtomicU64>,
        start: Instant,
    }

    impl<Script> std::fmt::Debug for Store<Script> {
        fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            formatter.write_str("a scripted store")
        }
    }

    #[async_trait]
    impl<Script: FnMut(u64, f64) -> (f64, u16) + Send + 'static> HttpService for Store<Script> {
        async fn call(&self, _: HttpRequest) -> Outcome {
            let (nth, at) = (self.requests.fetch_add(1, Relaxed), self.start.elapsed());
            let (seconds, status) = (self.script.lock().unwrap())(nth, at.as_secs_f64());
            sleep(Duration::from_secs_f64(seconds)).await;
            Ok(http::Response::builder().status(status).body(Vec::new().into()).unwrap())
        }
    }

    fn store(
        script: impl FnMut(u64, f64) -> (f64, u16) + Send + 'static,
    ) -> (HttpClient, Arc<AtomicU64>) {
        let (requests, start) = (Arc::<AtomicU64>::default(), Instant::now());
        let store = Store { script: script.into(), requests: requests.clone(), start };
        (Persistent::around(HttpClient::new(store)), requests)
    }

    async fn ask(client: &HttpClient, request: http::request::Builder) -> u16 {
        static PART: [u8; SMALL_WRITE_BYTES as usize] = [0; _];
        let body = if request.uri_ref().unwrap() == "/part" { &PART[..] } else { &[] };
        let request = request.body(bytes::Bytes::from_static(body).into()).unwrap();
        client.execute(request).await.unwrap().status().as_u16()
    }

    async fn upload(client: &HttpClient, parts: usize) -> f64 {
        upload_at_once(client, parts, 6).await
    }

    /// Returns the seconds on the simulated clock.
    async fn upload_at_once(client: &HttpClient, parts: usize, at_once: usize) -> f64 {
        let (start, part) = (Instant::now(), |_| ask(client, http::Request::put("/part")));
        let statuses = stream::iter(0..parts).map(part).buffer_unordered(at_once);
        assert!(uploading(statuses.all(async |it| it == 200)).await);
        start.elapsed().as_secs_f64()
    }

    /// Takes `rate(second)` requests a second, and a second's worth at once.
    fn limit(rate: impl Fn(f64) -> f64) -> impl FnMut(u64, f64) -> (f64, u16) {
        let (mut left, mut last) = (rate(0.0).max(1.0), 0.0);
        move |_, now| {
            left = (left + rate(now) * (now - std::mem::replace(&mut last, now)))
                .min(rate(now).max(1.0));
            let is_taken = left >= 1.0;
            left -= f64::from(is_taken);
            (0.5, if is_taken { 200 } else { 503 })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn throttled_uploads_waste_under_a_tenth_and_use_most_of_the_rate() {
        let rates = [0.6, 1.0, 2.5, 5.0, 8.75].into_iter();
        for (rate, at_once) in rates.flat_map(|rate| [(rate, 6), (rate, 24)]) {
            let (client, requests) = store(limit(move |_| rate));
            let seconds = upload_at_once(&client, 1000, at_once).await;
            let (sent, used) = (requests.load(Relaxed), 1000.0 / seconds / rate);
            println!("{at_once} at once, {rate} a second: {sent} requests, {used:.2} of the rate");
            assert!(sent <= 1100 && used >= 0.6);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_outlasts_minutes_of_refusals_and_then_regains_its_speed() {
        let (client, _) = store(limit(|second| if second < 240.0 { 0.0 } else { 1e6 }));
        upload(&client, 300).await;
        assert!(upload(&client, 120).await < 11.0);
    }

    #[tokio::test(start_paused = true)]
    async fn throttled_reads_all_get_through_and_do_not_slow_uploads() {
        let is_over = Arc::new(AtomicU64::new(0));
        let (mut limited, switch) = (limit(|_| 10.0), is_over.clone());
        let (client, requests) = store(move |nth, at| match switch.load(Relaxed) {
            0 => limited(nth, at),
            _ => (0.5, 200),
        });
        let start = Instant::now();
        let read = |_| ask(&client, http::Request::get("/o").header("range", "bytes=0-9"));
        assert!(
            stream::iter(0..1000).map(read).buffer_unordered(16).all(async |it| it == 200).await
        );
        assert!(requests.load(Relaxed) > 1000 && start.elapsed().as_secs() < 120);
        is_over.store(1, Relaxed);
        assert!(upload(&client, 6).await < 0.51);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_log_is_read_under_a_rate_limit_but_an_outage_shows_soon() {
        let entry = || http::Request::get("/entry.json");
        let (client, _) = store(limit(|_| 10.0));
        let statuses = stream::iter(0..200).map(|_| ask(&client, entry())).buffered(16);
        assert!(statuses.all(async |it| it == 200).await);

        for (accepted, requests_max) in [(0, 1), (1, 10)] {
            let (client, requests) =
                store(move |nth, _| (0.1, if nth < accepted { 200 } else { 503 }));
            while ask(&client, entry()).await == 200 {}
            assert!(requests.load(Relaxed) <= requests_max);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_index_does_not_wait_for_the_gap_between_parts() {
        let (client, _) = store(|nth, _| (0.5, if nth < 3 { 503 } else { 200 }));
        upload(&client, 1).await;
        let start = Instant::now();
        uploading(ask(&client, http::Request::put("/index"))).await;
        assert!(start.elapsed().as_secs_f64() < 0.51);
    }

    /// As when a stream of reads is not polled until its last item has been dealt with.
    #[tokio::test(start_paused = true)]
    async fn a_request_that_is_not_polled_holds_up_no_other() {
        let (client, _) = store(|nth, _| (0.1, if nth == 0 { 503 } else { 200 }));
        let read = || ask(&client, http::Request::get("/o").header("range", "bytes=0-9"));
        read().await;
        let mut suspended = pin!(read());
        assert!(futures::poll!(&mut suspended).is_pending());
        assert_eq!(tokio::time::timeout(THROTTLED_MAX, read()).await, Ok(200));
        assert_eq!(suspended.await, 200);
    }

    #[tokio::test(start_paused = true)]
    async fn refusals_do_not_slow_a_job_that_comes_long_after() {
        let (client, _) = store(|_, second| (0.5, if second < 20.0 { 503 } else { 200 }));
        upload(&client, 6).await;
        sleep(Duration::from_secs(120)).await;
        let seconds = upload(&client, 60).await;
        assert!(seconds < 5.1, "{seconds} s");
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_is_always_throttled_fails_in_the_end() {
        let (client, requests) = store(|_, _| (0.1, 429));
        assert_eq!(uploading(ask(&client, http::Request::put("/part"))).await, 429);
        assert!(requests.load(Relaxed) < 160);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_request_that_may_land_twice_is_hedged() {
        use http::Request;
        let cases = [
            (true, Request::put("/o?partNumber=1&uploadId=u"), true),
            (true, Request::post("/o?uploads"), true),
            (false, Request::get("/o").header("range", "bytes=0-9"), true),
            (true, Request::post("/o?uploadId=u"), false),
            (true, Request::put("/o?comp=blocklist"), false),
            (false, Request::head("/index"), true),
            (false, Request::get("/?list-type=2"), true),
            (false, Request::put("/commit"), false),
        ];
        for (is_upload, request, is_hedged) in cases {
            let (client, _) = store(|nth, _| if nth == 0 { (60.0, 408) } else { (0.1, 200) });
            let asking = ask(&client, request);
            let status = if is_upload { uploading(asking).await } else { asking.await };
            assert_eq!(status == 200, is_hedged);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_only_slow_gets_few_hedges_and_their_failures_do_not_count() {
        let (client, requests) = store(|_, _| (10.0, 200));
        upload(&client, 320).await;
        assert!(requests.load(Relaxed) <= 320 + 14);
        upload(&store(|nth, _| if nth == 0 { (10.0, 200) } else { (0.1, 500) }).0, 1).await;
    }
}
