//! The flags for what must be true before a result is published.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use lazyjoin_model::{Checks, Sides};

#[derive(clap::Args)]
pub struct CheckArgs {
    /// Publish nothing if a table that is marked 1 has some key twice
    #[arg(long, value_parser = PossibleValuesParser::new(["1:1", "m:1", "1:m"]).map(|it| Sides { left: it.starts_with('1'), right: it.ends_with('1') }))]
    validate: Option<Sides<bool>>,
    /// Publish nothing if the result has fewer rows
    #[arg(long, value_name = "N")]
    min_rows: Option<u64>,
    /// Publish nothing if a larger share of the left rows has no partner, such as 0.02 or 2%
    #[arg(long, value_name = "SHARE", value_parser = parse_share)]
    max_unmatched: Option<u32>,
}

impl CheckArgs {
    pub fn checks(&self) -> Checks {
        let (unique, rows_min) = (self.validate.unwrap_or_default(), self.min_rows.unwrap_or(0));
        Checks { unique, rows_min, unmatched_max: self.max_unmatched }
    }
}

fn parse_share(text: &str) -> Result<u32, &'static str> {
    let (number, whole) = text.strip_suffix('%').map_or((text, 1.0), |it| (it, 100.0));
    let share = number.parse().ok().map(|it: f64| it / whole).filter(|it| (0.0..=1.0).contains(it));
    let share = share.ok_or("give a share from 0 to 1, such as 0.02 or 2%")?;
    Ok((share * f64::from(Checks::WHOLE_SHARE)).round() as u32)
}
