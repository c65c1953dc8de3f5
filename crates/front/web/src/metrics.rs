//! One scrape's worth of Prometheus metrics. Nothing is kept between scrapes: each is made from the
//! figures that the node has anyway.

use std::sync::atomic::AtomicU64;

use lazyjoin_wire::Security;
use lazyjoin_worker::{private_bytes, resident_bytes};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use crate::server::{Response, content};

pub(crate) struct Scrape(Registry);

impl Scrape {
    pub fn new(role: &'static str, security: &Security) -> Scrape {
        let mut scrape = Scrape(Registry::with_prefix("lazyjoin"));
        let build = Info::new([("role", role), ("version", env!("CARGO_PKG_VERSION"))]);
        scrape.0.register("build", "This node's role and version", build);
        if let Some(bytes) = resident_bytes() {
            scrape.gauge("resident_memory_bytes", "This process's resident memory", bytes as f64);
        }
        if let Some(bytes) = private_bytes() {
            let help = "The same without shared code, which is what --memory bounds";
            scrape.gauge("private_memory_bytes", help, bytes as f64);
        }
        if let Some(key) = security.key() {
            let seconds = key.expires_at.0 as f64 / 1e3;
            scrape.gauge("key_expiry_timestamp_seconds", "When this node's key expires", seconds);
        }
        scrape
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: impl Into<f64>) {
        self.0.register(name, help, ConstGauge::new(value.into()));
    }

    /// Adds a counter. The encoder appends `_total` to its name.
    pub fn counter(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    /// Adds one gauge for each value of `label`. If a value repeats, its last figure is used.
    pub fn gauges<'a>(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (&'a str, f64)>,
    ) {
        let family = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
        for (key, value) in values {
            family.get_or_create(&[(label, key.to_owned())]).set(value);
        }
        self.0.register(name, help, family);
    }

    pub fn finish(self) -> Response {
        let mut text = String::new();
        encode(&mut text, &self.0).expect("a string takes any text");
        content("application/openmetrics-text; version=1.0.0; charset=utf-8", text)
    }
}
