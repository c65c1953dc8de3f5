//! `lazyjoin demo`: a small version of the nightly job. It runs with healthy links, and then with one slow link under each placement.

use std::io::Write;
use std::path::Path;

use crate::data::{Dataset, Keys, Nightly};
use crate::error::Doing;
use crate::network::{Direction, Links, Network, Rate};
use crate::{Cluster, ClusterSpec, NaiveJoin, Node, Relay, Result, Workdir};

const WORKERS: usize = 8;
const RATE: Rate = Rate::mbit(16.0);
const SLOW_RATE: Rate = Rate::mbit(1.6);
const DEADLINE: &str = "10s";
const DATA: Nightly = Nightly { bytes: 32_000_000, files: 64, keys: Keys::Zipf, seed: 1 };

/// Runs the demonstration with the `lazyjoin` executable at `binary`, and prints its progress to `out`.
/// Each join overwrites `report` with its web page, so the file ends up showing the last one.
pub fn demo(binary: &Path, report: Option<&Path>, out: &mut dyn Write) -> Result<()> {
    let dir = Workdir::new_in(&std::env::temp_dir())?;
    let data = DATA.generate(dir.path())?;
    let (relay, token) = (Relay::bind()?, format!("{:032x}", rand::random::<u128>()));
    let page = format!("http://{}/#token={token}", relay.address());
    let mut demo =
        Demo { binary, report, relay, token, expected: NaiveJoin::of(&data)?, data, out };
    let (scans, parcels, megabytes) =
        (demo.data.left.rows(), demo.data.right.rows(), demo.data.bytes() / 1_000_000);
    demo.say(&format!("Joining {scans} scans to {parcels} parcels ({megabytes} MB of Parquet)\n"))?;
    demo.say(&format!("on 3 coordinators and {WORKERS} workers, each a process of its own.\n"))?;
    demo.say(&format!("Watch each join as it runs, at {page}\n"))?;

    let links = Links::new(RATE, 1500);
    if let Err(reason) = Network::new(1, links) {
        demo.say(&format!(
            "\nNote: {reason}\nSo no link is slow, and the two placements will look alike.\n\n"
        ))?;
        demo.join("even", None, false)?;
        return demo.join("lazy", None, false).map(drop);
    }

    demo.say(&format!("\nFirst, every link runs at {RATE}/s.\n"))?;
    let calm = demo.join("lazy", Some(links), false)?;
    demo.say(&format!(
        "\nNow one worker receives at only {SLOW_RATE}/s, and the cluster is not told.\n"
    ))?;
    let even = demo.join("even", Some(links), true)?;
    let lazy = demo.join("lazy", Some(links), true)?;
    demo.say(&format!(
        "\nWith the usual even split, the slow link made the join take {:.1} times as long.\n\
         With lazy placement it took {:.1} times as long.\n",
        even / calm,
        lazy / calm,
    ))
}

struct Demo<'a> {
    binary: &'a Path,
    report: Option<&'a Path>,
    /// Each join has a fresh cluster. The relay and the token let one browser tab follow them all.
    relay: Relay,
    token: String,
    data: Dataset,
    expected: NaiveJoin,
    out: &'a mut dyn Write,
}

impl Demo<'_> {
    /// Joins on a fresh cluster, checks the result, and returns the seconds that the join took.
    fn join(&mut self, placement: &str, links: Option<Links>, one_link_slow: bool) -> Result<f64> {
        self.say(&format!("  --placement {placement} ... "))?;
        let cluster = Cluster::prepare(ClusterSpec {
            links,
            http: true,
            threads: 1,
            ..ClusterSpec::new(self.binary, WORKERS)
        })?;
        std::fs::write(cluster.keys_dir().join("page.token"), &self.token)
            .doing("write a token")?;
        let cluster = cluster.launch()?;
        cluster.attach(&self.data, 2, DATA.seed)?;
        if let (Some(network), true) = (cluster.network(), one_link_slow) {
            network.shape(&[0], Direction::In, Some(SLOW_RATE))?;
        }
        let flags = ["--placement", placement, "--job-id", placement, "--deadline", DEADLINE];
        let join = cluster.spawn_join(&self.data, "result", &flags)?;
        let outcome =
            self.relay.during(&cluster, Node::Coordinator(0), || join.wait())?.succeeded()?;
        if let Some(report) = self.report {
            cluster.run(&["job", placement, "--report", &report.to_string_lossy()])?.succeeded()?;
        }
        let seconds = outcome.elapsed.as_secs_f64();
        self.say(&format!("{seconds:5.1} s"))?;
        if let Some(network) = cluster.network() {
            let counters = network.counters()?;
            let received: u64 = counters[..WORKERS].iter().map(|link| link.inbound).sum();
            if one_link_slow {
                let percent = 100.0 * counters[0].inbound as f64 / received as f64;
                self.say(&format!(", the slow link carried {percent:.1}% of the bytes"))?;
            }
            network.lift()?;
        }
        self.expected.check(&cluster.export("result")?)?;
        self.say(&format!(", all {} rows are right\n", self.expected.rows()))?;
        Ok(seconds)
    }

    fn say(&mut self, text: &str) -> Result<()> {
        self.out.write_all(text.as_bytes()).and_then(|()| self.out.flush()).doing("print")
    }
}
