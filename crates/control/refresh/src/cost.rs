//! Estimates the CPU time of a night, as a share of that of joining all of the big table.
//! `journal/cost-of-a-full-refresh.md` has the measurements.

/// For a file that is joined whole beside others that are not, since its keys are read once more.
pub(crate) const JOIN: f64 = 1.05;
/// For a file whose dirty rows are looked for, and struck from the result.
pub(crate) const SEARCH: f64 = 0.2;
/// For a dirty row, which is written in a small file.
pub(crate) const REDO: f64 = 1.3;
/// For a file that is compared with the result.
pub(crate) const COMPARE: f64 = 0.43;
/// For the small table, when it is tallied.
pub(crate) const TALLY: f64 = 0.5;

/// That of a night which keeps the result of the share `kept` of the big table, but for the share `struck`
/// of those rows.
pub(crate) fn of_night(kept: f64, struck: f64) -> f64 {
    (1.0 - kept) * JOIN + kept * (SEARCH + struck.min(1.0) * REDO)
}
