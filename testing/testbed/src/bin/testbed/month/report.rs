//! The tables that `testbed month` prints: a line for each night as it ends, and then the means.

use std::collections::BTreeSet;
use std::fmt;

use clap::ValueEnum;
use lazyjoin_testbed::data::{Month, Untidy};

/// Seconds, the MB that workers received, and the CPU seconds of all nodes.
#[derive(Clone, Copy, Default)]
pub struct Cost(pub [f64; 3]);

pub struct Night {
    pub number: u32,
    pub untidy: Option<Untidy>,
    pub attach: Cost,
    pub refresh: Cost,
    /// What the same night cost with `--replace`, without its attach.
    pub replace: Option<Cost>,
    /// What the summary says of the refresh.
    pub kind: String,
    pub stored_bytes: u64,
    pub is_checked: bool,
}

pub struct Report {
    full: Cost,
    nights: Vec<Night>,
    size_over_fresh: f64,
}

impl Report {
    pub fn new(full: Cost) -> Report {
        println!(
            "night       s link-MB  cpu-s  attach-s  cpu-s replace-cpu-s size-MB\nfull  {full}"
        );
        Report { full, nights: Vec::new(), size_over_fresh: f64::NAN }
    }

    pub fn add(&mut self, night: Night) {
        println!("{night}");
        self.nights.push(night);
    }

    pub fn compare_size(&mut self, bytes: u64, fresh_bytes: u64) {
        self.size_over_fresh = bytes as f64 / fresh_bytes as f64;
    }

    /// A line that sums up these nights with `cost`, or nothing if there are none.
    fn line(
        &self,
        f: &mut fmt::Formatter<'_>,
        name: &str,
        nights: &[&Night],
        cost: Cost,
    ) -> fmt::Result {
        if nights.is_empty() {
            return Ok(());
        }
        let in_full = nights.iter().filter(|it| it.kind.starts_with("full")).count();
        let Cost([time, links, cpu]) = cost.with(self.full, |a, b| a / b);
        write!(
            f,
            "{name:15} {:2} {in_full:4} {cost}  {time:.3} {links:.3} {cpu:.3}",
            nights.len()
        )?;
        if let Some(mean) = cpu_over_replace(nights) {
            let each = nights.iter().filter_map(|&night| cpu_over_replace(&[night]));
            write!(f, "  {mean:.2}/{:.2}", each.fold(0.0, f64::max))?;
        }
        writeln!(f)
    }
}

/// The CPU time of the refreshes over that of the same nights with `--replace`. Neither has the attach.
fn cpu_over_replace(nights: &[&Night]) -> Option<f64> {
    let replace: Option<f64> = nights.iter().map(|it| Some(it.replace?.cpu_seconds())).sum();
    Some(nights.iter().map(|it| it.refresh.cpu_seconds()).sum::<f64>() / replace?)
}

fn mean(nights: &[&Night], cost: fn(&Night) -> Cost) -> Cost {
    let add = |sum: Cost, it: &&Night| sum.with(cost(it), |a, b| a + b / nights.len() as f64);
    nights.iter().fold(Cost::default(), add)
}

fn name(untidy: Option<Untidy>) -> String {
    untidy.and_then(|it| it.to_possible_value()).map_or("tidy".into(), |it| it.get_name().into())
}

impl Night {
    /// What the user waits for.
    fn whole(&self) -> Cost {
        self.attach.with(self.refresh, |a, b| a + b)
    }
}

impl Cost {
    fn with(self, other: Cost, combine: impl Fn(f64, f64) -> f64) -> Cost {
        Cost(std::array::from_fn(|at| combine(self.0[at], other.0[at])))
    }

    fn cpu_seconds(self) -> f64 {
        self.0[2]
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "with the attach  n full       s link-MB  cpu-s  over the full join cpu over --replace, mean/worst"
        )?;
        writeln!(f, "{:23} {}", "full join", self.full)?;
        let those = |is_wanted: &dyn Fn(&Night) -> bool| {
            Vec::from_iter(self.nights.iter().filter(|it| is_wanted(it)))
        };
        let is_ordinary = |night: &Night| (1..Month::HOT_NIGHT).contains(&night.number);
        let ordinary = those(&is_ordinary);

        let mut groups = vec![
            ("first".into(), those(&|it| it.number == 0)),
            ("hot".into(), those(&|it| it.number == Month::HOT_NIGHT)),
        ];
        let kinds = BTreeSet::from_iter(ordinary.iter().map(|it| it.untidy));
        if kinds.len() > 1 {
            let group = |kind| (name(kind), those(&|it| is_ordinary(it) && it.untidy == kind));
            groups.extend(kinds.into_iter().map(group));
        }
        groups.push(("mean".into(), ordinary.clone()));
        for (name, nights) in groups {
            self.line(f, &name, &nights, mean(&nights, Night::whole))?;
        }
        let worst =
            ordinary.iter().fold(Cost::default(), |most, it| most.with(it.whole(), f64::max));
        self.line(f, "worst", &ordinary, worst)?;
        self.line(f, "mean, no attach", &ordinary, mean(&ordinary, |it| it.refresh))?;

        let (right, all) = (those(&|it| it.is_checked).len(), self.nights.len());
        let size = self.size_over_fresh;
        writeln!(
            f,
            "size over a fresh result {size:.3}; {right} of {all} nights checked, and right"
        )
    }
}

impl fmt::Display for Night {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Night { number, refresh, attach: Cost([attach_seconds, _, attach_cpu]), .. } = self;
        let replace = self.replace.map_or("-".into(), |it| format!("{:.1}", it.cpu_seconds()));
        let megabytes = self.stored_bytes as f64 / 1e6;
        write!(
            f,
            "{number:<6}{refresh} {attach_seconds:9.2} {attach_cpu:6.1} {replace:>13} {megabytes:7.1}"
        )?;
        if self.untidy.is_some() {
            write!(f, " {}", name(self.untidy))?;
        }
        if self.kind == "incremental" { Ok(()) } else { write!(f, " {}", self.kind) }
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Cost([seconds, megabytes, cpu_seconds]) = self;
        write!(f, "{seconds:7.2} {megabytes:7.1} {cpu_seconds:6.1}")
    }
}
