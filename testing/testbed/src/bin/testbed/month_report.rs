//! The table that `testbed month` prints.

use std::fmt;

use lazyjoin_testbed::data::Month;

/// Seconds, the MB that workers received, and the CPU seconds of all nodes.
#[derive(Clone, Copy, Default)]
pub struct Cost(pub [f64; 3]);

pub struct Night {
    pub number: u32,
    pub cost: Cost,
    /// What the summary says of it.
    pub refresh: String,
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
        println!("full {full}");
        Report { full, nights: Vec::new(), size_over_fresh: f64::NAN }
    }

    pub fn add(&mut self, night: Night) {
        println!("{night}");
        self.nights.push(night);
    }

    pub fn compare_size(&mut self, bytes: u64, fresh_bytes: u64) {
        self.size_over_fresh = bytes as f64 / fresh_bytes as f64;
    }
}

impl Cost {
    fn with(self, other: Cost, combine: impl Fn(f64, f64) -> f64) -> Cost {
        Cost(std::array::from_fn(|at| combine(self.0[at], other.0[at])))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "night     s link-MB  cpu-s size-MB")?;
        self.nights.iter().try_for_each(|night| writeln!(f, "{night}"))?;
        let ordinary = self.nights.iter().filter(|it| (1..Month::HOT_NIGHT).contains(&it.number));
        let (count, zero) = (ordinary.clone().count() as f64, Cost::default());
        let mean = ordinary.clone().fold(zero, |sum, it| sum.with(it.cost, |a, b| a + b / count));
        let worst = ordinary.fold(zero, |most, it| most.with(it.cost, f64::max));
        let hot = self.nights.get(Month::HOT_NIGHT as usize).map(|it| ("hot", it.cost));
        writeln!(f, "full {}  over full: time, links, cpu", self.full)?;
        let first = [("first", self.nights[0].cost)].into_iter();
        for (name, cost) in first.chain(hot).chain([("worst", worst), ("mean", mean)]) {
            let Cost([time, links, cpu]) = cost.with(self.full, |a, b| a / b);
            writeln!(f, "{name:5}{cost}  {time:.3} {links:.3} {cpu:.3}")?;
        }
        let (right, all) =
            (self.nights.iter().filter(|it| it.is_checked).count(), self.nights.len());
        let size = self.size_over_fresh;
        writeln!(
            f,
            "size over a fresh result {size:.3}; {right} of {all} nights checked, and right"
        )
    }
}

impl fmt::Display for Night {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:<5}{} {:7.1}", self.number, self.cost, self.stored_bytes as f64 / 1e6)?;
        if self.refresh == "incremental" { Ok(()) } else { write!(f, " {}", self.refresh) }
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Cost([seconds, megabytes, cpu_seconds]) = self;
        write!(f, "{seconds:6.2} {megabytes:7.1} {cpu_seconds:6.1}")
    }
}
