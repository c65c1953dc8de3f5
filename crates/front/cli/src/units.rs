//! Sizes, times and counts, as people write and read them.

use std::time::{Duration, SystemTime};

use lazyjoin_model::Timestamp;
use lazyjoin_worker::MEMORY_BYTES_MIN;

/// Keeps all arithmetic on deadlines far from overflow.
const DURATION_MAX: Duration = Duration::from_secs(365 * 24 * 3600);

/// 1 Mbit/s. Below this rate, healthy transfers would be mistaken for stalled ones.
const RATE_BYTES_PER_SECOND_MIN: u64 = 125_000;

/// In UTC, to the second.
pub fn date(at: Timestamp) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(at.0);
    humantime::format_rfc3339_seconds(time).to_string()
}

pub fn parse_size(text: &str) -> Result<u64, &'static str> {
    parse_size::parse_size(text).map_err(|_| "write a size such as 64MiB, 8GiB or 500MB")
}

pub fn parse_memory(text: &str) -> Result<u64, &'static str> {
    Some(parse_size(text)?).filter(|bytes| *bytes >= MEMORY_BYTES_MIN).ok_or("give at least 16MiB")
}

/// Parses a rate into bytes per second. The text must say bits or bytes, because a guess could be
/// wrong by a factor of eight.
pub fn parse_rate(text: &str) -> Result<u64, &'static str> {
    let amount = text.strip_suffix("/s").unwrap_or(text);
    let bytes = match amount.strip_suffix("bit").or(amount.strip_suffix("bps")) {
        Some(bits) => parse_size(bits).ok().map(|bits| bits / 8),
        None => parse_size(amount).ok().filter(|_| amount.ends_with('B')),
    };
    let bytes = bytes.filter(|&bytes| bytes >= RATE_BYTES_PER_SECOND_MIN);
    bytes.ok_or("write a rate of at least 1Mbit, such as 400Mbit or 50MB/s")
}

pub fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    let duration = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => humantime::parse_duration(text).ok(),
    };
    let duration = duration.filter(|duration| !duration.is_zero() && *duration <= DURATION_MAX);
    duration.ok_or("write a time above zero, such as 30s, 2m or a number of seconds")
}

pub fn size(bytes: u64) -> String {
    scaled(bytes, ["B", "kB", "MB", "GB", "TB", "PB"])
}

/// Formats a rate in bits per second, the usual unit for network links.
pub fn rate(bytes_per_second: u64) -> String {
    scaled(bytes_per_second.saturating_mul(8), ["bit/s", "kbit/s", "Mbit/s", "Gbit/s"])
}

fn scaled<const N: usize>(amount: u64, units: [&str; N]) -> String {
    let (mut value, mut unit) = (amount as f64, 0);
    while value >= 999.5 && unit + 1 < N {
        (value, unit) = (value / 1000.0, unit + 1);
    }
    let decimals = usize::from(unit > 0 && value < 99.95);
    format!("{value:.decimals$} {}", units[unit])
}

pub fn time(duration: Duration) -> String {
    match duration.as_secs() {
        0..60 => format!("{:.1} s", duration.as_secs_f64()),
        seconds @ 60..3600 => format!("{} min {} s", seconds / 60, seconds % 60),
        seconds => format!("{} h {} min", seconds / 3600, seconds / 60 % 60),
    }
}

/// Such as `1 row` or `12,000 rows`.
pub fn count(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", indicatif::HumanCount(number), if number == 1 { "" } else { "s" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_names_bits_or_bytes() {
        assert_eq!(
            ["400Mbit", "0.4 Gbit/s", "400Mbps", "50MB/s"].map(parse_rate),
            [Ok(50_000_000); 4]
        );
        assert!(["400", "400M", "400Mb", "0bit", "9kbit"].iter().all(|it| parse_rate(it).is_err()));
    }

    #[test]
    fn sizes_are_binary_or_decimal_as_spelled() {
        assert_eq!(parse_size("64MiB"), Ok(64 << 20));
        assert_eq!(parse_size("500MB"), Ok(500_000_000));
        assert_eq!(parse_size("1.5 GiB"), Ok(3 << 29));
        assert!(["", "lots", "-1GiB", "99999999TiB"].iter().all(|text| parse_size(text).is_err()));
        assert!(parse_memory("16MiB").is_ok() && parse_memory("16MB").is_err());
    }

    #[test]
    fn a_bare_number_is_seconds() {
        assert_eq!(parse_duration("90"), parse_duration("1m30s"));
        assert_eq!(parse_duration("0.5"), Ok(Duration::from_millis(500)));
        assert!(
            ["0", "-1", "soon", "nan", "1e18"].iter().all(|text| parse_duration(text).is_err())
        );
    }

    #[test]
    fn rounding_never_shows_four_digits() {
        assert_eq!([999, 99_960, 999_600].map(size), ["999 B", "100 kB", "1.0 MB"]);
    }
}
