//! Printing that survives a closed pipe: a reader that leaves must not change how a job ends.

use std::fmt::{Display, Write as _};
use std::io::{self, Write};

/// A line on stdout, which carries results only.
pub fn answer(line: impl Display) {
    io::stdout().write_all(format!("{line}\n").as_bytes()).ok();
}

/// A line on stderr, in one write, so that it stays whole in a log that others share.
pub fn remark(line: impl Display) {
    io::stderr().write_all(format!("{line}\n").as_bytes()).ok();
}

/// Lays out rows under a header. The first `text_columns` align left, and the rest right.
pub fn table<const N: usize>(
    header: [&str; N],
    text_columns: usize,
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = [header.map(String::from)].into_iter().chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let mut text = String::new();
    for row in &rows {
        for (column, (cell, width)) in row.iter().zip(widths).enumerate() {
            let written = match column < text_columns {
                true => write!(text, "{cell:<width$}  "),
                false => write!(text, "{cell:>width$}  "),
            };
            written.expect("a string takes any write");
        }
        text.truncate(text.trim_end().len());
        text.push('\n');
    }
    text
}
