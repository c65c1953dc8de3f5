//! Shows a job's progress on stderr: a bar on a terminal, and otherwise a line every few seconds.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use lazyjoin_model::Direction;
use lazyjoin_protocol::client::{Phase, Progress, SlowLink};
use serde_json::{Value, json};

use crate::{console, units};

const LINE_INTERVAL: Duration = Duration::from_secs(3);
const BAR_STEPS: u64 = 1000;
const SLOW_LINKS_SHOWN: usize = 3;

/// The progress bar, and the warnings already printed. Dropping it clears the bar.
pub struct ProgressDisplay {
    bar: ProgressBar,
    started: Instant,
    last_line: Instant,
    warned: BTreeSet<String>,
}

impl ProgressDisplay {
    pub fn new() -> ProgressDisplay {
        let style = ProgressStyle::with_template("{elapsed_precise} [{bar:20}] {wide_msg}");
        let style = style.expect("the template is valid").progress_chars("=> ");
        let bar =
            ProgressBar::new(BAR_STEPS).with_style(style).with_finish(ProgressFinish::AndClear);
        ProgressDisplay {
            bar,
            started: Instant::now(),
            last_line: Instant::now(),
            warned: BTreeSet::new(),
        }
    }

    pub fn show(&mut self, progress: &Progress) {
        self.warn(&progress.warnings);
        let time_left = progress.time_left.or_else(|| self.extrapolate(progress.fraction));
        let progress = &Progress { time_left, ..progress.clone() };
        console::event("progress", || {
            let mut json = json(progress);
            json["text"] = describe(progress).into();
            json
        });
        if !self.bar.is_hidden() {
            self.bar.set_position((progress.fraction * BAR_STEPS as f32) as u64);
            self.bar.set_message(describe(progress));
        } else if self.last_line.elapsed() >= LINE_INTERVAL {
            self.last_line = Instant::now();
            let elapsed = units::time(self.started.elapsed());
            console::stderr(format_args!("[{elapsed}] {}", describe(progress)));
        }
    }

    /// Estimates the time left from the time so far, when the leader gives no estimate. The first
    /// 5% of the work is too little to go by.
    fn extrapolate(&self, fraction: f32) -> Option<Duration> {
        let is_meaningful = (0.05..=1.0).contains(&fraction);
        is_meaningful.then(|| self.started.elapsed().mul_f32((1.0 - fraction) / fraction))
    }

    /// Prints each warning that has not been printed before.
    pub fn warn(&mut self, warnings: &[String]) {
        for warning in warnings {
            if self.warned.insert(warning.clone()) {
                self.bar.suspend(|| console::stderr(format_args!("warning: {warning}")));
            }
        }
    }
}

pub fn json(progress: &Progress) -> Value {
    json!({
        "phase": progress.phase,
        "fraction": progress.fraction,
        "stages": progress.stages.map(|(ended, all)| json!({ "ended": ended, "all": all })),
        "seconds_left": progress.time_left.map(|left| left.as_secs_f64()),
        "bottleneck": progress.bottleneck,
        "slow_links": progress.slow_links,
        "warnings": progress.warnings,
    })
}

pub fn describe(progress: &Progress) -> String {
    let phase = match progress.phase {
        Phase::Waiting => "waiting",
        Phase::Scanning => "scanning",
        Phase::Shuffling => "shuffling",
        Phase::Copying => "copying",
        Phase::Merging => "merging",
        Phase::Publishing => "publishing",
        Phase::Committing => "committing",
    };
    let mut text = format!("{:.0}% {phase}", (100.0 * progress.fraction).floor());
    if let Some((ended, all)) = progress.stages {
        text += &format!(" in stage {} of {all}", ended + 1);
    }
    if let Some(left) = progress.time_left {
        text += &format!(", {} left", units::time(left));
    }
    if let Some(bottleneck) = progress.bottleneck {
        text += &format!(", limited by {bottleneck}");
    }
    let (shown, rest) =
        progress.slow_links.split_at(progress.slow_links.len().min(SLOW_LINKS_SHOWN));
    if !shown.is_empty() {
        let links: Vec<_> = shown.iter().map(describe_link).collect();
        text += &format!("; slow: {}", links.join(", "));
    }
    if !rest.is_empty() {
        text += &format!(" and {} more", rest.len());
    }
    text
}

fn describe_link(link: &SlowLink) -> String {
    let direction = match link.direction {
        Direction::Inbound => "in",
        Direction::Outbound => "out",
    };
    let [rate, typical] = [link.bytes_per_second, link.typical_bytes_per_second].map(units::rate);
    format!("{} {direction} {rate} (typical {typical})", link.worker)
}
